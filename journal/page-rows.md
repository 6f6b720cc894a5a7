# The page's rows

## The problem

A row was a note of how a transfer had ended, and was read as how things stand. At commit 2609d00 a cancelled delivery's row said "safe to go offline", a part's row said
"you have not signed" under the receipt, and "Saved" stayed on deleted files. After a revoke and a new `add`, the old row's "Delete partial data" wiped the new download.

## Decisions

- **Each read of a record updates the rows**, finished ones too. Dropping a finished row would have been simpler, but it holds the links and the path.
  The first version copied each status into the row. One browser run in two then showed "you have not signed" again: a read from just before the receipt was applied just after it.
  A receipt is final, so the row never forgets one.
- **Partial data has one owner**, the newest unfinished row for that delivery and folder. The server checks that too, since a second tab may be stale.
  A revoked row becomes a stopped one when the sender names the user again.
- **Marks go by names and sizes**, at each listing and when the window gets the focus. Hashing would read terabytes, and times differ on shares and FAT.
- **Consent covers what was shown.** "Replace them" passes on the entries of the failure, so an edit of the same size that is found later stops the download again.
  The form's tick box allowed any replacement unseen, and is gone. Consent is not stored, so after a restart the page asks again.
- **A draft follows a contact's name** when its id is replaced, in teams too. Keeping the old id would send to the lost key. A removed contact stays ticked, and is marked.
