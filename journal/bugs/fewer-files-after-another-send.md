# After a send in between, or a change of a group, a rerun gave the files to a revoked recipient
- Rows: new
- Scripts: third-exclusion-regrants, changed-group-regrants, revoked-during-upload-regrants, changed-group-and-send-between-regrants, group-as-before-regrants
- Tests: its scripts, TestASecondFormLosesNothingOfItsOwnOrOfTheFirst
- State: mended
- Cost: a new send reads the kept listings of its larger forerunners. A send to a group or list exits 1 without `--again` if one of them is revoked in a send of the same paths and files to other people

**Found** by a model that tried the fixes of reruns. Send, revoke Carol, send with one `--exclude`, and then with another: she got the third delivery, with no warning.
The second example was a lead by reading, and repeated at once: send to a group, revoke Carol, add Dave to the group, and run the same command.

**Cause.** Of the deliveries before the last, a send's journal kept only ids and sizes (`sender/beside.go`). So it saw the same package again, but not a part of it.
And a journal is named for its paths and people, so a group with one more member had none.

**Fix.** The home has the listing of each delivery, and a scan is compared with those too. If the last delivery has all the files, its record decides, since the user has then overruled the earlier ones.
A command with a group or list also looks at the journals of the same paths to other people, and for each recipient the newest decides.

Looking there for every command was dropped on paper: `send film --to carol` after her revocation is another command, and says what the user means.

A model that tested this found that it did not reach the page, which turns a group into ids before the send runs. The page's job now keeps that it had a group.

A model that tried the fix found two holes: it read only the last delivery of each other journal, and let the command's own decide though that was older.
It now reads all deliveries of those paths, in the order of their records, just before it makes a new one.
It also showed that a revocation in a stopped upload was forgotten with that upload. The journal now keeps such a one too.
