# A download went on after a cancel, and one that exited 0 recorded a failure
- Rows: B8
- Scripts: cancel-in-the-last-read
- Tests: its scripts, TestWhatTakingOneFilePutsOnRecord, TestAReceiveNoticesByItselfThatItIsTakenBack
- State: mended
- Cost: none

Found by the models that tested the record and the user's files.

**A cancel.** The lookout read the record, but asked only about revocation. A cancel or an expiry was learnt from a relay's refusal, so with the relays cut off from the record nodes the
download ended and signed. The lookout now ends it. It also keeps running through the whole commit, and looks once more before the files get their name and before the receipt.
The first fix stopped it after the read-back; a model that tested the fix showed a merge that then waited for a lock, and signed after a cancel.
A cancel can always come between the rename and the receipt, and the read under the final name makes that hours on a share. Exit 3 then left the files there with no word (a lead).
They may be merged with the user's own or in use, so they stay, and the error names them.

**A part.** After `--only`, a folder that looks whole gets a second pass that nobody asked for. It put `failed` on record before its error became a warning. Trouble with local files
in that pass is no longer recorded. The share that is signed for had also counted an old file whose first piece came for its neighbour; it goes by the middle piece now.
`TestOnlyTheFileThatDiffersIsNamed` had asserted the false `failed`, and now wants `receiving`.
