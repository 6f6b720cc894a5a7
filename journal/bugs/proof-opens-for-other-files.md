# A proof with files gives its key to whoever can guess 32 ranges
- Rows: K8
- Scripts: proof-opens-for-other-files
- Tests: its scripts
- State: open: no fix was tried yet
- Cost: none

**Found** in the [design](../proofs-with-files.md), and shown by a model that tested the clients: a file of zeros opens the proof of a package that is mostly zeros.

**Cause.** The package's key is wrapped under 32 sampled ranges, so that `verify` can name the files that differ. A key that depended on all the bytes would close that, and `verify` could then only say that some differ.
