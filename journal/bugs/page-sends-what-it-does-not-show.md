# The page sent what its form did not show
- Rows: P1, P2, P3, P5, P6
- Scripts: none
- Tests: TestAddGoesByTheContactsAsTheyAreNow, TestARowThatKeptNoNamesAsksIfAContactHasANewKey, TestAnEditedTitleAndNoteAreTheOnesThatGo, TestAnEditOfASendThatWasResumedMeanwhileIsRefused, TestResumeAsksIfAContactHasANewKey, TestANewDeliveryIsNoEditThatWasLeft, TestTheSameFilesWithOtherTermsLeaveTheFirstDelivery
- State: mended
- Cost: an edit of the title, the note, the copies or a lifted region uploads everything again

A model that tested the page in Chromium found them. The page used the command line's rules for a send that is run again, and
those explain themselves in warnings which the page folds away.

| It showed as | Cause | Fix |
|---|---|---|
| A new recipient read the first client's title and note | an edit kept the upload, whose first piece has them | an edit begins anew if the upload can't be made to match (`role/sender/exact.go`), also from Go |
| The same files with default terms took the first delivery's deadline | a rerun changes the terms to match | the page's sends are `Exact`: refused, until "Make a new delivery" is ticked |
| An edit beside its resumed row made two deliveries | the form's row was passed over unless it was at rest | the form is refused while its row runs, is done or is gone |
| Resume went to a contact's old key | the row kept ids, and showed names | it keeps both, and fails if they part; Edit has the new id |
| So did a row that commit da7122e had left | it kept no names | they are taken from the five that the row shows; for its other people it asks if one is no contact |
| The Add dialog used the key that a command had just replaced | it read the contacts only when the window got the focus | it reads them when it opens, and it and the form read them again before they send |
| New delivery cancelled a stopped upload | one draft served both, with nothing to show that it was an edit | an edit has its own address, heading and draft |

Passing `Again` from the page would have needed no new option, but it also lifts the checks of absent drives and of revoked recipients.
