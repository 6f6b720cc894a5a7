# Removing a deputy brought her failed edit to life
- Rows: A5
- Scripts: removal-revives-an-overridden-edit, removal-revives-a-failed-cancel
- Tests: TestARemovalRevivesNoFailedEdit, TestACancelWithOneVoteEndsWithTheRemoval, TestARemovalNeitherFinishesNorHidesACancelThatMayHaveItsVotes, TestThePresentTermsKeepTheDateOfExpiry, TestARemovalNeverMakesHerAdditionTheSendersOwn
- State: mended
- Cost: `deputy remove` fails while an edit of hers may have its votes, until the sender has decided or that delivery ends

A model that tested the record found it by reading, and aimed at it with a proxy. A deputy's `add` reached one node. While that node restarted, the sender's `revoke` exited 0. A later `deputy remove` gave the revoked person the files. With `expire` or `cancel`, undelivered data was deleted.

A removal finished every edit of hers that any one node showed, since she might hold a quorum's votes for it. But a later command is sure to see only an edit that had a quorum.

A removal now finishes nothing. It ignores an edit that three of five nodes deny, since that can't have had a quorum. It outranks any other by restating what is in effect: a revocation with her naming's number, or the same naming or term with the next number.
Two cases can't be restated, so the removal fails, names the delivery and stays unsettled. Nothing outranks a cancel. A naming by a deputy would pass for the sender's own choice, and so escape the checks of former deputies.
Once the removal is settled, a node sets her lone cancel aside, and votes for promises again.

What failed on the way, all of it on paper:
- Finishing only what two nodes show is wrong. A node that restarts adopts its peers' open votes, so one vote spreads.
- Restating whatever one node shows is wrong too. A concurrent `revoke` may miss that node, and take a lower number than the restated naming.
- Counting the denials of the ordinary read is unsafe. A node that has not heard of the removal could deny, and vote afterwards. So each node is given the removal before it is asked.
- A node can't forget the lone cancel, since she could use that vote if she is named again.

One limit is known from reading. A node that loses its disk adopts only votes younger than 72 hours. After that, it, a liar and a node that never voted are three denials of an edit whose votes a hostile deputy has kept.

[A removal now writes nothing in the sender's name](../removal-writes-nothing.md). It names such an edit, and the sender decides.
