# An invite could not be used after many changes of the network
- Rows: new
- Scripts: invites-outgrow-their-limit
- Tests: TestBackupsAndInvitesOutlastTheRecordNodesThatTheyName, TestALongInviteIsReadToItsEnd
- State: mended
- Cost: none

**Found** by a model that tested the operator's tools, from two leads.

An invite and a link carry every epoch, and each epoch repeats the invite keys. With 64 of those an invite passed 1 MiB by epoch 130, was cut there without a word, and was called mistyped. Both are now read up to the size that the network's own file may have.

An invite names no relays to ask for later epochs, as a link does, and `network update` needs a home that has joined. So `join` waits once all five nodes are replaced. The root key's machine is mostly offline and has no roster to take relays from, so I first gave up: a new option is a feature.
None is needed. `network update` now also keeps its file in a folder that has not joined, and `join` takes the epochs from it if they are of the invite's network. With `--dir` on a folder that has only the network's file, it used to exit 0 and store nothing.
