# No alert fired though no send could be admitted
- Rows: new
- Scripts: too-few-open-ports-raise-no-alert
- Tests: TestAlertsCountOnlyTheVolunteersThatASendCanUse
- State: mended
- Cost: two gauges and two rules

Found by a model that ran Prometheus on the example rules. One of three volunteers with an open port left, or other files filled all relays' disks. Every send waited, and no rule's condition held.

The only gauge of volunteers counted those who are outbound-only or full too. And an offer that the network can't take at all is refused before it stands in line, so no offer was counted as waiting.

Two gauges now count the volunteers with an open port and those with room, and each has a rule. `BatonShortOfSpace` had a like gap: with a limit of zero and nothing promised, it asked whether 0 is above 0. Changing the meaning of the old gauge was considered, and dropped, since its rule wants a fourth volunteer for repair, who needs no open port.
