# A new delivery on the page met an earlier one
- Rows: P5, P6
- Scripts: page-hint-cancels-what-stays, upgraded-page-resume-cancels-upload, upgraded-page-form-cancels-upload
- Tests: TestASecondFormLosesNothingOfItsOwnOrOfTheFirst, TestARefusedSendOffersTheNextStep, TestAnEditChangesOnlyWhatTheUserHasChanged, TestANewDeliveryFromTheSameFolderCancelsNoStoppedUpload
- State: mended; the rules below have since given way to [simpler ones](../page-edit.md)
- Cost: a new delivery that goes on with a stopped upload of a touched source compares it first, and not while it uploads

**Found** by a model that tried the page's fixes in Chromium. The last three rows were its leads, and the test repeated them.

| It showed as | Cause | Fix |
|---|---|---|
| A form with no deadline said "Done" of a delivery that had been given one | it was compared with the last request, and not with the record | it is refused as having other terms. A stopped upload, or one that is edited, gets the form's if they are longer. At first it got them always, and a tester showed that an Edit for the speed then undid an `expire` |
| A new delivery with another title or other exclusions cancelled a stopped upload | a home had one journal for the same paths and people | an exact send cancels only the upload of `Resume` or `Edits`. It otherwise takes the next journal (`keyBeside`), and a resume finds that by its delivery |
| A refused edit cancelled its upload | `takeOver` gave it up before the other delivery was checked | `leave` does so afterwards |
| An edit of a delivery that was handed off cancelled another row's upload | it needed that one's journal | it takes the next |
| A form for one region said "Done" of a delivery that had been widened | as the first | it is refused |
| An edit with another title left an unticked person in the delivery that was handed off | a new one was begun, and the old one left as it was | `dropEditedOut` revokes them first |
| Resume cancelled the upload of a row that had been retitled under commit da7122e | it was taken for a new edit | it goes on as it did there, with a warning that the first title stays, and so does the same form. A first fix refused it until the title matched, and its script was loosened to accept that; the tester's script is back |

Moving the stopped upload's journal aside would have kept the newest send under the usual key. But it needs a rename of a folder that another run may lock, and the new journal needs none.

**That fix caused two bugs**, which a model that tested it found. A delivery in the next journal was not found once the first upload had ended, so a repeat went to someone who was revoked.
A send now begins with the newest of those journals, and moves to the one that has its listing. And the same form, after a new render, took over a stopped row and left its upload to hold the quota. That is an edit of the row again.
