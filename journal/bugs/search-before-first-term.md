# A record node could crash as it started
- Rows: none
- Scripts: none
- Tests: the tests of internal/role/recordnode, by chance
- State: mended
- Cost: none

A run of the record nodes' tests panicked once. A search for the next epoch, left over from an earlier run in the same process, asked the node for its successors before it had a term. It now has none until then.
