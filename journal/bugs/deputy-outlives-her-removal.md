# Someone stayed a deputy though the commands said otherwise
- Rows: B4
- Scripts: stopped-deputy-add-outlives-remove, deputies-of-a-shared-invite-cannot-be-voided
- Tests: TestADeputationThatWasReadOnceIsReadAgain, TestARemovalOutranksANamingThatOnlyAnAbsentNodeHas, TestTheDeputiesOfAnyOneUserCanBeVoided
- State: mended
- Cost: one more round trip when the nodes disagree about a deputy. Removing someone who never was a deputy uses one of the member's 200 places

Models that tested leads and the operator's tools found it.

A stopped `deputy add` had told one node. While that node was down, `deputy remove` said that she had never been a deputy, and signed nothing. The node came back, and she got the next send. After a stopped `remove`, `deputy list` could show her gone on one node's word, which was then lost.

Deputations were read from a quorum with no write-back, unlike records. They are now written back. `remove` always signs a removal, which outranks by its time. It still exits 2 for someone who was never a deputy: exit 0 would hide a mistyped name, and leave the real deputy in place.

`--void-deputies` refused every invite that has seats, though one user of an invite key or a shared invite is one seat. It now refuses only several seats, or an invite key itself, which may also have just one.
