# A small correction kept all of a cancelled version on the relays
- Rows: B13 of the list at 9f0f77b
- Scripts: cancel-keeps-what-a-correction-cut, cancel-keeps-the-cut-part-of-a-lender (open)
- Tests: TestAVersionThatIsMostlyCutIsDeletedAtItsCancel
- State: partly: a correction that needs half of its lender or more still keeps all of it
- Cost: a correction that cuts or changes more than half of its base is uploaded whole

Found by a model that read the manual's caveats. A sender cut a secret of 200 MB from a film of 2 MB, and cancelled the first version. All of it stayed on the relays and in her quota.

A loan keeps the whole lender, and the send asked only how much borrowing saves. It now also asks how much of the lender it needs, and borrows only if that is half or more. It counts pieces once each, since many places of a new version may borrow the same piece.

We considered releasing by lot, and did not build it. A borrowed piece is protected by the parity of its whole stripe, so only whole stripes could go, and cut data that shares a stripe with kept data would stay. Relays and keepers would also have to learn of loans. So up to half of a lender can still be data that was cut. `cancel` says that it stays.

On a second look we found no fix in the sender alone, and built none. It could only borrow nothing once a file is cut, and cutting one scene would then cost the upload of the whole film. The open script shows what stays.
