# A relay takes the store that it emptied itself for an unmounted one
- Rows: new
- Scripts: emptied-store-is-taken-for-an-unmounted-one
- Tests: TestAStoreThatWasEmptiedBesideAReadOnlyLedgerIsStillTheRelays
- State: mended
- Cost: an empty file and a sync for each lot that is deleted while the list can't be saved

A model made the disk of a relay's folder read-only, with the store on a sound disk, and let its only delivery end. The next start exited 5, since the store had none of the listed lots. Commit 9f0f77b has it too.

The lots are deleted though the list could not be saved. Keeping them would break `cancel`, and a full disk could never be freed.

**Fix.** Such a lot leaves an empty file where its own was, until the list is saved. At the start that counts as the lot's file would have, so a bare mount point is still refused. It takes nothing off the list, since an old copy of the store could then disown a lot that was stored again. So the lots count as missing until the relay learns again that their delivery has ended.

A crash between the first removal and its empty file still gives the old refusal if that was the only lot. That loses nothing.
