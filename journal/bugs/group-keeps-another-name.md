# A group kept another name than the one given
- Rows: none
- Scripts: none
- Tests: TestAGroupBringsTheFilesToNobodyWhoWasLeftOut, TestEditsByGroup
- State: mended
- Cost: none

A model that tested contacts found it. `group add` turned names into ids and back, which gave the first name in the alphabet. When the contact that was
meant got a new id, the group went on sending to the old key. A group now keeps the name that was typed or listed.

Another found that a group which was made before its contacts had bare ids, and so still reached one who was removed. When an id loses its last name, the groups now get that name in its place. That also serves the groups that exist.
