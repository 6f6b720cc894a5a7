# A withdrawn sender's delivery for nobody stayed for good
- Rows: new
- Scripts: none
- Tests: TestAWithdrawnSenderKeepsNoDataAliveForNobody, TestAWithdrawnSenderPinsNothingForThoseItRevoked
- State: mended
- Cost: none

**Found** by a model that followed the guide's steps for a stolen key: revoke the link, then have the invite withdrawn. Nobody could fetch, add to or cancel the delivery, and the relays kept and repaired it without end.

**Cause.** Revoking everyone keeps the data, since the sender may name others. After the handoff no rule asked whether it still could.

**Fix.** If its sender is withdrawn, it expires like one that waits only for withdrawn recipients. The time counts from the last revocation, since nobody can use any of it. An open naming still holds it back.
