# A shortage withheld, kept and deleted the wrong third copies
- Rows: A4 and parts of A13 of the list at bb3da490
- Scripts: unequal-disks-hide-a-shortage, exact-room-leaves-a-lot-one-copy
- Tests: TestAShortageLeavesNoStripeToTwoVolunteers, TestARelayChecksThatALotIsExposed, TestAShortageStaysAfterANightOrWhileTheNetworkShrinks, TestATrialOrderIsAnsweredAndNotTaken, TestMissingRoomIsWhatNoPlacementCanHold, TestLargeDisksDoNotHideThatThirdCopiesHaveNoRoom, TestOneOfALotsThreeHoldersMayMakeWayInAnyRegions
- State: mended in part. Regions and uplinks still hide a shortage
- Cost: among very few volunteers, some third copies take room that second copies could use. An outage that deepens after its first hour can cost third copies, which are made again later. A roster's answer has one more field

Models found these by reading.

| Fault | Fix |
|---|---|
| A shortage withheld third copies without the check that two volunteers can still be lost. Among four, two alone hold about 12 lots of a stripe that can spare 6 | `placement.Afforded` gives an exposed lot its third copy. The keeper orders only as many as it takes, and the relay checks each against the stripe's holders |
| Third copies waited 12 hours while the network went on shrinking | They also make way once a further twentieth of the volunteers have gone since the shortage's first hour. A night's outage is at its worst by then, and still deletes nothing |
| The simulator had one clock of shortage for all relays, and a real relay starts its own anew | Both use `repair.ShortageWatch`, one for each relay |
| A relay deleted each copy of a trade as it passed, and ordered the lot last | It reads and judges all of them, asks its machine whether it would take the order with that room, and only then deletes |

**Not taken.** A wait of 30 minutes for every shortage [widens the margin](../shrinking-network.md#what-stops-it-at-18-copies), but deletes in a night's outage. Counting lots with one copy or none as exposed would give third copies the room that those lots need.

## Unequal disks

Room was the sum of the disks, though a volunteer holds a lot only once. Record nodes now also say what all first copies take, all second copies, and so on. The j largest volunteers can take at most the first j of those layers, so the others must hold the rest. A property test shows that the worst j gives exactly the copies that no placement can hold. Layers beyond the number of volunteers are left out, or two empty disks would be short of room for three copies. The layers are a lower bound, so that a disk which just holds one copy raises no alarm. Programs of bb3da490 ignore the field, or send none.

| Not taken | Why |
|---|---|
| Count the idle part of large disks as promised | The operator would see a promise many times the true one |
| Send the idle bytes | They depend on the roster. When a large disk left, followers would see a false shortage until the next answer |
| Send only the size of one copy of everything | A large delivery in one copy would hide the shortage of the others |

## Exact room

Only a lot's last-ranked holder could make way. It can't if it holds the needy lot itself, which is one chance in nine there. It also can't if the other two share a region and it does not, which is about two in nine. Together that fits the three failures in eight (reasoned).

The first try let any holder make way (commit "Let any of a lot's three holders make way"). The search of concurrent trims still found two copies in every state, and two shortened runs of the script passed. One full run, on a starved core, left a lot one copy with room for 2.8, which was not traced. But I was wrong that the rank did nothing against liars. Without it, two colluders get the honest copy of every lot that they share, and so use up a stripe's parity sooner. These are the runs of [making way](../shrinking-network.md#a-third-copy-makes-way) on seeds 8301 to 8304, with the room in copies at the first loss. Less is better.

| Colluders | The last holder only | Any holder |
|---|---|---|
| None | 1.26 to 1.34 | 1.23 to 1.34, and one run with no loss |
| 2 | 1.34 to 1.44 | 1.69 to 1.86 |
| 10 | 2.04 to 2.32 | 2.35 to 2.53 |

So the rank stays, with one exception: where the last holder must stay for its region, the second goes in its place. Exactly one of three may then go. With two colluders the first loss came at 1.30 to 1.51 copies, after 66, 89, 92 and 84 hours, against 66, 87, 91 and 84 before. The smaller cause is left, and the script stays open. Too few real runs were made to measure how much rarer it is.

## Left open

A shortage within a restricted delivery's regions would need a promise for each restriction in every roster's answer. That list has no bound, and would show every member the senders' restrictions. A shortage of uplink takes no disk from second copies, which may use any that is free, and `network status` and `BatonMoreThanRepairCanKeep` report it. Whether withholding third copies would help then was not tried.
