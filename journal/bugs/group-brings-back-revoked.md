# Adding a group brought back a revoked person
- Rows: P4
- Scripts: none
- Tests: TestAGroupBringsTheFilesToNobodyWhoWasLeftOut, TestASendersPageSaysWhatIsSoAndAsksFirst/a_group_has_one_who_was_revoked_alone, TestEditsByGroup
- State: mended
- Cost: one more read of the record when a group or a list is added; to revoke by name one who was revoked with others is an edit, which begins `--keep` anew

A model that tested the page found it; `add --to @GROUP` and `--to-file` did the same. A group was expanded before anything looked
at the record, so its members could not be told from people who were named one by one.

`Add` now keeps each group and list apart until it has read the record, and treats it as it does a team: one who was revoked
alone stays out, with a warning, and a group that was revoked together comes back together.

A model that tested the fix found that such a group stayed out once it had gained a member. Newcomers now keep out only one who was revoked alone.

Another found three more ways back: a revocation by name after one of the whole group wrote nothing, the last of several single revocations passed for the group's, and a team overlooked a link that its member had lost.
The record now shows who was meant alone. Such a revocation is written though the person is revoked already, and a group's revocation with one member left names a second. Both keep the earlier date.

A group of which everybody stayed out never reached the check that the delivery is live, so `add` exited 0 on a cancelled one. A tester read that, and it repeated. The check is now made all the same.

Another model revoked a group, added one member, and then the group. The rest stay out, which is the safe side, but each was called "revoked alone". The warning and the guide now say what is so.
