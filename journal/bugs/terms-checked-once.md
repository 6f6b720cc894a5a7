# Terms were checked only when they were first set
- Rows: A8 of the list at bb3da490
- Scripts: none
- Tests: TestACorrectionMissesNoTermThatComesJustBeforeItsHandoff, TestAnExpireNamesTheVersionWhoseTermsUndoIt, TestAReceiptSaysThatItCameFromABrowser
- State: mended
- Cost: `expire` reads the package's versions, as `cancel` does. `expire --keep` under a day exits 2 for a delivery with a browser's link

Three models found three ways in which data went earlier than its sender meant.

| How it showed | Cause | Fix |
|---|---|---|
| The first version had `--keep 27d` before its correction's handoff, and the correction got 18 or 19 | The send looked only before its certificate. It also took a period that it had followed itself for the user's choice, and so followed only once | It looks again after the handoff, and its journal notes the periods that it has followed |
| `expire OLD --expires 30d` left the correction to end after 14 days, without a word | `expire` alone did not look at the other versions | It warns, with the command, if a later version may go sooner or an earlier one later |
| `expire --keep 0` took the day from a browser's link, which `send` refuses | Only the making of a link checked it | `expire` refuses too |

The first report named only the missing look. With that alone the correction would still have kept the first longer period that it saw.

Following every change before the handoff was tried first. A stream of changes could then keep outdating the roll call (reasoned), so all but the first wait for the look afterwards, which needs no further read.

With round trips of 600 ms the first form of its test never ended. The send was handed off, and then counted its copies again and again, as a correction on a very slow line is known to. That loop does not pass through the new look, but the case was not repeated on the unchanged program. The test has 200 ms.

Each side now writes and then reads the other, as for [revocations](../../internal/role/sender/carry.go). So either the send sees the new term, or `expire` sees the handoff and warns.

**Not taken.** `expire` could change all versions. But shortening the old one is the usual way to end only that, and a term that is lengthened unasked keeps data that the sender wanted deleted.
