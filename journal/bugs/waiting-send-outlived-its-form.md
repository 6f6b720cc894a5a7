# The page's waiting Send outlived its form
- Rows: B5, and the page's part of B4 of the list at bb3da490
- Scripts: none
- Tests: TestAClickOnSendIsForTheFormAsItStood
- State: mended
- Cost: a send whose count brings a new warning takes a second click

A model found it in Chromium. It clicked Send while the page counted 300,000 files, and then Start over. The abandoned form went out. With another path typed in, that folder went. A mistyped pattern was warned of only after the handoff.

**Cause.** The submit waited for the count, and read the form afterwards. Only a new version stopped at a warning that had not been shown.

**Fix.** The wait notes the form's values at the click. Any change of them, and Start over, call it off. The form for an upload link shares that code. Every send stops at an unseen warning, which deletes the special case for versions.

**Not taken.** Sending the values of the click is simpler, but a user who corrects the recipient a second after the click means to stop it.
