# After the release, `status` no longer said that the sender is withdrawn
- Rows: new
- Scripts: none
- Tests: TestAnEndedDeliveryShowsThatItsSenderIsWithdrawn, TestAReleasedDeliveryShowsThatItsSenderIsWithdrawn
- State: mended
- Cost: one more round trip in a recipient's `status` of an ended delivery

A model found it while it checked clients' records against the promises. The warning to ask whether the sender's key was stolen reached everyone but those who had the files already. A thief could choose that with `--keep 0`.

**Cause.** `status` asked about the sender only while the delivery was live, which the manual does not say. **Fix.** That condition is deleted.
