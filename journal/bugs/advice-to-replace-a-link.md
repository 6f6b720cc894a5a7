# The advice to replace a link could delete the data, or drop its protections
- Rows: new
- Scripts: none
- Tests: TestTheAdviceToReplaceALinkKeepsItsProtectionsAndTheData
- State: mended
- Cost: with a keep period under a day, the advice has four steps

A model found the danger in [a newer hint](add-restarts-a-links-limit.md), and we found two older ones by reading. `add` refuses a link that has other terms, or that a colleague has issued, and said "revoke the link and add it again". With `--keep 0` and everyone else signed, the first step released the data. The second gave a link with only the flags typed then.

Both refusals now share one hint. It names the flags that keep the link's protections, and with a short keep period it lengthens that first and restores it last. Only its issuer knows whether a link has a passphrase, so the advice for a colleague's link always asks for one.

We did not make `add` replace the link itself, since a mistyped flag would then end a link that is in someone's mail.
