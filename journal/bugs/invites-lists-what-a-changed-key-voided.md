# Invites that a key's new limits had voided were listed as good
- Rows: new
- Scripts: invites-lists-what-a-changed-key-has-voided
- Tests: TestAnInviteBeyondItsKeysNewLimitsIsListedAsClosed
- State: mended
- Cost: none

Found by a model that lowered an invite key's `--quota`. An unused invite was then refused because its key "has since been replaced", and `network invites` still listed it as good.

The nodes judge by the key's present limits, and the list asked only whether the key was still named. The list now applies the nodes' own two checks to each note, and the refusal names both causes.

Letting such invites work on was considered. But an invite has no trusted date, so the key could then go on signing within its old limits, and lowering them would mean nothing.
