# Relays that repaired were reported as refusing
- Rows: C7 of the list at bb3da490
- Scripts: none
- Tests: TestAHolderThatCopiesLostLotsAgainIsNotReported
- State: mended
- Cost: a holder that only puts requests off is reported one lookup later

A model found it. Four sound relays copied lost lots again from a slow fifth, and a download reported all four.

**Cause.** Their answer, "not yet", counted as putting a request off. Only the word that a lot is lacking was checked against the keepers' list.

**Fix.** There is one kind of denial, and it always needs the keepers' list. The prototype checked the list only if it had one already.
