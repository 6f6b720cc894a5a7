# A withdrawn sender fetched as a link that it had made
- Rows: A21
- Scripts: withdrawn-sender-poses-as-link, upgrade-cuts-off-link-of-withdrawn-sender
- Tests: TestAWithdrawnSendersKeyOpensNothing, TestADownloadByALinkOutlastsItsSendersWithdrawal
- State: mended; the second script shows the cost, and is expected to fail
- Cost: A link's owner asks the record nodes about its sender at the start and at each look. If that sender is withdrawn, it needs this version, and so do the relays that serve it.

**Found by** a model that tried the known limits on the real programs.

**How it showed.** Relays refused a withdrawn sender's key, and served the key of a used link, which that key gives.

**Cause.** A link's owner shows relays the link's key, so the list of the keys that are still served had it.

**Fix.** That list has the owner instead, and stands for a ticket at holders and keepers. An owner who finds its sender withdrawn shows its own key, also in mid-download. A guest may ask the record nodes about its own senders for that.

**Not taken.** An owner could always show its own key, with a signature of the link's. That changes three messages, and no older relay would serve any link.
