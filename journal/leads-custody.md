# Leads about custody that were not mended

| Lead | What was found |
|---|---|
| A lot that is healed during an audit fails it | It was mended before, and `TestALotThatIsHealedDuringAnAuditPassesIt` passes. |
| A relay that leaves in the handoff's own second does not count as away | By reading, departures are now in milliseconds, and those of the 10 s before the handoff count. It was not run. |
| A last holder that is about to rest refuses recipients, while `status` says that it can be received | `status` said `unknown`. The refusal was a [bug of its own](bugs/last-holder-saves-its-limit.md). |
| Keepers give a rebuild 13 minutes, and at 100 Mbit/s it takes 23 | By reading, the mender goes on, and another is ordered beside it. A longer wait [did not help](bugs/doubled-churn-loses.md) in simulation. |
| Under churn a drain may never find a round in which every lot is whole | [Not shown](bugs/drain-never-ends.md). |
| One more open port can switch on the rule about reachable holders, and leave older deliveries short | Not tried. By reading, keepers then order the reachable copies, which [may now lie anywhere](bugs/open-ports.md). |
| An empty relay that is drained while it rests never tells the record nodes | Not tried. By reading, a receive of a lost delivery then waits for it. |
| A relay exits if its disk is unmounted when a rest ends | Not tried. |
