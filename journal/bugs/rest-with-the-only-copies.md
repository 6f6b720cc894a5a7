# Relays whose hours ended together rested with a delivery's only copies
- Rows: A3
- Scripts: night-relays-rest-with-the-only-copies, admitted-though-one-volunteer-works-at-night
- Tests: TestALotWhoseHoldersAllLeaveGetsOneUrgentCopyFirst, TestRelaysThatRestTogetherLeaveACopyOfEveryLot, TestRelaysThatRestTogetherLeaveInTimeForThoseThatStay, TestEveryLotGetsAHolderForEveryHour, TestTheOnlyCopyThatWorksByDayIsNoSurplus, TestEveryHourNeedsItsVolunteersAndOpenPorts
- State: mended
- Cost: relays that work all day get more of the lots. A relay with hours may rest earlier. Admission computes up to 24 limits for each roster, and refuses more networks

Found by a model that tested volunteers' hours. With twelve of fifteen relays on the manual's `--hours 22-8`, a delivery was `lost` all day, with no fault at all.

Five rules each looked at one relay, or at one hour, where all of them matter:

| Cause | Now |
|---|---|
| A leaving holder was a sure source, so a lot whose three holders all left was routine repair. The time went to third copies of some lots, and others got none. | Such a lot gets one copy at the first priority, even in a wave. The rest follow as routine repair. |
| The lead was a relay's own bytes at its whole uplink. | It uses the 80% that repair gets, or the time that the relays which stay need for everybody's bytes, if that is longer. |
| Placement ignored hours. | A lot's last holder is one that works when the others rest, if there is one. |
| A full day relay trimmed its copy in favour of three night relays. This was found by reading. | A copy is surplus only if another works in each of its hours. |
| Admission judged only the hour in which most space is away. | It takes the least limit of all hours, and wants k open ports in each. |

The keeper's priority alone would have done nothing: the relay that takes an order counts the holders itself, and would have lowered it again. It now counts those that stay.

In the test with twelve relays, 56 of 70 lots had a copy that stays before the fix, and all have one after it.

We did not make further copies wait until every lot has one. A single lot that no relay can take would then stop all other repair, and the priorities are enough.

The hours that a relay declares on the roster still rest on its own lead only. With the longer lead it may leave before them.

A model that tested the fix found that it caused a loss. With `--copies 1` every holder is a lot's last, so the few day relays got 9 lots of a stripe each, and one death was beyond parity. A lot's only copy now ignores hours (TestHoursGatherNoOnlyCopiesOnOneRelay).
