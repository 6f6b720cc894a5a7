# Another user's words reached an event's text, and were decoded in a mail's subject
- Rows: B10
- Scripts: event-text-holds-a-strangers-words, title-is-decoded-in-the-mail-subject
- Tests: TestAnEventsTextHasOnlyTheUsersOwnNames, TestASubjectStaysText
- State: mended. A correction that the user sends signs its inherited names anew, so a name by the user's own deputy then counts as the user's
- Cost: `text` and `BATON_RECIPIENT` show an id for a colleague's link or team. `recipient.name` still has the name

A model that played a studio found both. A stranger named the user a deputy, which needs no consent, and gave a link a name in chat markup. A title in the form of a MIME encoded word put a line break into the subject.

Before there were deputies, whoever managed a delivery had written all its names, and events still assumed so. A name is now used only if the user's key signed the naming.
The mail library encodes only a subject that is not ASCII. A space now breaks each `=?`, so nothing in a subject looks like an encoded word.
