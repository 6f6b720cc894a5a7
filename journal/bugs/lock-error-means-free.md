# A lock that could not be looked at passed for free
- Rows: none
- Scripts: none
- Tests: TestALockThatCannotBeLookedAtIsNotFree
- State: mended
- Cost: none

A model that traced causes saw it by reading. An edited send moves and deletes journals once their locks are free, and any error counted as that. It now fails with the error.
The other callers only choose their words by it, and whatever they start takes the lock itself.
