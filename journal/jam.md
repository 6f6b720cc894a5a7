# The loops that fed a jam

On 1,000 machines, slow relays and timers that ran 60 times too fast set off a jam. The workload `jam` has 90 overlapping sends ask for half of the
uplink of 80 relays, of which 64 have 2 Mbit/s and 16 have 20. `jam-fast` has the fast timers, and `jam-throttled` cuts every uplink to a third for a minute.

I expected the model to need teaching before it would jam, and the keepers to be the cause. Both guesses were wrong. It jammed at once, **with true timers**.

All figures are from `batonlab seeded`, seed 1. Cells are the senders' median and worst stretch, their median bytes beyond the package, and what all relays sent.

| | `jam` | `jam-fast` |
|---|---|---|
| Commit 2609d00 | 2.73, 6.65; 68%; 21.0 GB | 3.92, 9.46; 148%; 71.4 GB |
| The keepers' three rules, alone | | 3.15, 10.7; 139%; 26.0 GB |
| Those, and a first draft of the sender's patience | 3.70, 7.41; 35%; 19.6 GB | |
| Those rules, and a fast first holder | 1.19, 1.59; 12%; 19.0 GB | |
| All three | 1.20, 1.71; 8%; 20.5 GB | 1.28, 1.85; 10%; 21.8 GB |

With fast timers, recipients' median stretch went from 15.1 to 1.68 by the keepers' rules alone, and to 1.00 with all three.

On real processes (`batonlab play jam`, 266 hosts on one machine of 8 cores, over 90% busy, one run each) the senders' median went from **9.3 to 1.24**, and the worst from 14.4 to 2.45.
Their extra bytes fell from 93% to 11%, and the recipients' median from 2.1 to 0.99. That build had all three changes.

## Loop 1: lots that lay only on slow relays

A lot's first holder takes the sender's pieces and passes each on two or three times. The others only take them in.
Among more than 64 relays, an upload gave a fast relay no more lots than a slow one, so that a boast would win nothing. So half of the lots (0.8 cubed) had no fast holder.
Those asked for 170 Mbit/s of the slow relays' 128, while the fast ones idled. Their copies came late, the sender took that for withholding and put the rows again, and that was more load.
A more patient sender, alone, only waited longer: 3.70.

| Option | Why not |
|---|---|
| Lots in proportion to declared uplink, for all three copies | A boast would multiply a colluder's chance of each copy, and so cube it for a lot. |
| Pick by live load | It needs a new message, and is a claim as well. [Earlier trials](placement-by-load.md) gained little. |
| First holder from the relays above half of the mean uplink | A few boasts of 100 Gbit/s would raise the mean until only they passed it. |
| **The same, with the top eighth counted as the relay below them** | Chosen. A boast only joins a class of at least an eighth of the relays, for one copy of a lot, within the volunteer's share of the stripe. |

That was not yet safe. With 1% colluding and boasting, `batonlab sim collusion` ended with 4 lots of a stripe in their hands in 15 of 40 seeds, against 21 of 100 before.
So I counted their lots directly, among 2,000 relays of which a fifth are fast (200 seeds, 10 GB):

| | Colluders' share of the copies |
|---|---|
| No rule | 1.61% |
| A fast first holder | 2.82% |
| That, and a lower weight for fast relays in the other picks (12 seeds, 200 GB) | 2.18%: within a pool, weights decide only ties |
| **That, and the other copies left to slow relays as often as evens the shares out** | 1.76% |

A little is left. With no repair run (`--keepers 0`, seeds 301 to 348), colluders alone counted for 3 lots of a stripe in 11 seeds before, 18 with the bare rule and 14 now; 7 is a loss.
With repair, `sim collusion` reached 4 lots in 14 of seeds 201 to 240, and never 5. Commit 2609d00 reached 4 in 8 of them, and 5 in one. Nothing was lost. So few seeds prove no difference, but all three measures lean the same way.

The rule is off among 64 reachable relays or fewer, where the picks already follow the links. It goes by declared uplinks: a relay that overstates its link is still only found out by being late.

## Loop 2: checks that ignored the links

Eight keepers probed each holder of each delivery once a minute, and audited up to eight lots every ten. With fast timers that was most of what relays sent.

- **Plain probes follow the size.** A day's probes cost a holder no more than it holds of the delivery, so a tiny one is only audited: a tenth of the calls.
  I first dropped plain probes for all, since the roster finds the dead too. That made repair on a small network start 100 s later, and a test of the simulator caught it. The table is of that first version, with a budget of 3%.
- **Checks have a budget**: 2% of the holder's declared uplink for audits and 2% for probes, over all keepers. A keeper can't know the others' duties, so it assumes that every relay keeps as many deliveries as it does.
  Audits first try fewer lots, and then come later, but never over an hour apart. That hour is not scaled with the timers, since links are not.
- I first gave a holder one spot for each 256 MB that it holds. Three tests of damage that must be found in 15 minutes failed, rightly: small lots need several spots to be covered. It is now one for each MB, as far as the link affords.

Asking a holder once for all the deliveries that it shares with a keeper was not built. It needs a new call, and the budget meets the goal without it.

## Loop 3: slow taken for gone

- Two audits that timed out made a holder gone, and the retry, 5 s later, was as large as the first. Now a listed holder is asked again with no audit and twice the time.
  It owes the proof within five minutes, which no later answer renews.
- An order that timed out counted as refused and went to another relay at once, though the first was often at work. It now counts as taken until the next probe, which is made at once.

These two were not measured apart from loop 2. `internal/core/repair/pace_test.go` has a case for each.

## Spreading by demand

A package lay on as many relays as its handoff needed, whoever was to fetch it. It now lies on up to eight for each recipient, as far as each has 256 MB to serve, and no lot of it has only one reachable holder.
`batonlab seeded fleet-1000 --seed 1`, at commit 0784df3 with and without that rule, one run each:

| p99 | Without | With |
|---|---|---|
| Recipients: 20 s; 1 to 5 minutes; longer | 1.39; 1.55; 1.104 | 1.33; 1.18; 1.038 |
| Senders, the same | 3.87; 1.52; 1.249 | 2.95; 1.46; 1.183 |

I had expected senders to pay for the handshakes. They gained too, probably since fewer relays were crowded by recipients. One seed can't tell that from chance.
