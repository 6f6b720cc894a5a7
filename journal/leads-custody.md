# Leads about custody that were not mended

| Lead | What was found |
|---|---|
| A lot that is healed during an audit fails it | It was mended before, and `TestALotThatIsHealedDuringAnAuditPassesIt` passes. |
| A relay that leaves in the handoff's own second does not count as away | By reading, departures are now in milliseconds, and those of the 10 s before the handoff count. It was not run. |
| A last holder that is about to rest refuses recipients, while `status` says that it can be received | `status` said `unknown`. The refusal was a [bug of its own](bugs/last-holder-saves-its-limit.md). |
| Keepers give a rebuild 13 minutes, and at 100 Mbit/s it takes 23 | By reading, the mender goes on, and another is ordered beside it. A longer wait [did not help](bugs/doubled-churn-loses.md) in simulation. |
| Under churn a drain may never find a round in which every lot is whole | [Not shown](bugs/drain-never-ends.md). |
| One more open port can switch on the rule about reachable holders, and leave older deliveries short | It does not last. In a script that is now `TestADeliveryBecomesSafeAgainAsVolunteersOpenTheirPorts`, the rule came on, keepers made ten copies, and the second look said `safe`. |
| A full relay can't replace a damaged lot | Three relays were set below what they held. One healed all its lots in place. With every copy spoiled beyond parity, a repeated send waited, and said truly that they were full. That is more than k-1 losses, and making room would delete what may be a lot's last sound rows. |
| `custody` gives a holder 2 s, and says `short` or `unknown` of relays at 256 kbit/s | Not run. By reading, a holder that stands still for 2 s and six round trips counts as silent. The guide now says so. |
| `restore --from` keeps a damaged `node.json` | Not run. By reading, it replaces no file, since that may be newer, and then fails with the file's name. Deleting the file lets it go on. |
