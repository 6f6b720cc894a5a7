# A withdrawn sender fetched as a link that it had made
- Rows: A21
- Scripts: none
- Tests: TestAWithdrawnSendersKeyOpensNothing, TestADownloadByALinkOutlastsItsSendersWithdrawal
- State: mended
- Cost: A link's owner asks the record nodes about its sender at the start and at each look. If that sender is withdrawn, it is served only by relays of its own version.

**Found by** a model that tried the known limits on the real programs.

**How it showed.** Relays refused a withdrawn sender's key, and served the key of a used link, which that key gives.

**Cause.** A link's owner shows relays the link's key, so the list of the keys that are still served had it.

**Fix.** That list has the owner instead, and stands for a ticket at holders and keepers. An owner who finds its sender withdrawn shows its own key, also in mid-download. A guest may ask the record nodes about its own senders for that.

**Not taken.** An owner could always show its own key, with a signature of the link's. That changes three messages, and no older relay would serve any link.

**The upgrade cut such links off.** A tester showed that the new list, which has no link's key, left relays that were not upgraded with nobody to serve. In b613c1b such a relay was given the links' keys too. That was deleted with the [code for old programs](../old-programs.md).
An owner's older program at a new relay shows only the link's key, exactly as the thief does, so no rule can serve one and refuse the other. It has to upgrade.
