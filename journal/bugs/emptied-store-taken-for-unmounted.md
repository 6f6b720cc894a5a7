# A relay takes the store that it emptied itself for an unmounted one
- Rows: new
- Scripts: emptied-store-is-taken-for-an-unmounted-one
- Tests: none
- State: open; no fix was tried
- Cost: none

A model made the disk of a relay's folder read-only, with the store on a sound disk, and let its only delivery end. The next start exited 5, since the store had none of the listed lots. Commit 9f0f77b has it too.

The lots are deleted though the list could not be saved. Keeping them would break `cancel`, and a full disk could never be freed. A note in the store of what was deleted would mend it, and was not built. The refusal loses nothing, and its hint names `relay restore`.
