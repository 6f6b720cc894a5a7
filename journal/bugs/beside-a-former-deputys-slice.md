# A removed deputy got more than her slice
- Rows: B6 of the list at bb3da490
- Scripts: none
- Tests: TestAFormerDeputyGetsNothingBesideHerSlice
- State: mended
- Cost: for each list of a former deputy, a node reads the records that still name her as a recipient

A model that tested the record found both faults by reading, and then measured them.

- Beside a sender's unfinished `add` of 60 links, a removed deputy's refused edit downloaded 195 kB, and 63 kB without it. Those were other recipients' namings. **Cause:** the node asked whether her *slice* appoints her, which it does once she has signed an edit. **Fix:** a reader who gets a slice gets no unfinished edit.
- The version in her `inbox` changed when another recipient signed. **Cause:** it was a hash of the whole record's version, since deputies have no row for a slice. **Fix:** the node makes it from her slice.

**Not taken.** A stored row for each deputy's slice would be faster. But every delivery of every present deputy would pay for it at each write, and stored records would need a migration.

## Two races of the same row, which stay

- **A revocation beside a correction.** The versions are two records, and no write changes both. `revoke` does not end before it has revoked in each unfinished version, and warns if the key was collected. So the gap is the command's own run. Only a deputy who is removed between her write and her next read can't see a correction that has just begun. The send then carries her revocation over at its next look.
- **Clocks that differ.** Whether a deputy who is named again may cancel an older delivery goes by the dates of her appointment and her removal. An order that needs no clocks would have to be signed in each appointment, which takes a new format. She is a deputy again by then, by the sender's own choice.
