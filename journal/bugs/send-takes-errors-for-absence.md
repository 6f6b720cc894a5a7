# A send took an error for absence, or an end for a failure
- Rows: A16
- Scripts: none
- Tests: TestARepeatedSendMeetsTheEndOfItsDelivery, TestAnUnreadableNoteCancelsNoUpload
- State: mended
- Cost: a rerun with fewer copies waits 30 s for silent relays before it gives up its upload

The model that traced the causes read three of these in the code, and one that tested reruns showed the fourth.

- A kept listing that could not be read passed for a changed source, and the upload was cancelled. The error is now returned.
- `Edits` deleted a journal that it could not read. It now fails.
- Relays that were silent for five seconds made a rerun with fewer copies or other regions cancel its upload. It now waits, and says why.
- A rerun that met the end of a delivery deleted the note that a proof with files needs. Only an attempt that was never certified loses it now.
