# An invite could not be used after many changes of the network
- Rows: new
- Scripts: invites-outgrow-their-limit, unused-invite-stranded-by-change
- Tests: TestALongInviteIsReadToItsEnd
- State: partly: an unused invite can't join once every record node that it names has gone
- Cost: none

**Found** by a model that tested the operator's tools, from two leads.

An invite and a link carry every epoch, and each epoch repeats the invite keys. With 64 of those an invite passed 1 MiB by epoch 130, was cut there without a word, and was called mistyped. Both are now read up to the size that the network's own file may have.

An invite names no relays to ask for later epochs, as a link does, and `network update` needs a home that has joined. So `join` waits once all five nodes are replaced. The root key's machine is mostly offline and has no roster to take relays from, and a new option is a feature. No fix was tried; a new invite works.
