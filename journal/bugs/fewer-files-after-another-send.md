# After a send in between, a revoked recipient gets fewer of the same files
- Rows: new
- Scripts: third-exclusion-regrants
- Tests: its scripts
- State: open: no fix was tried yet
- Cost: none

**Found** by a model that tried the last fixes of reruns. Send, revoke Carol, send with one `--exclude`, and then with another: she gets the third delivery, with no warning.

**Cause.** Of the deliveries before the last, a send's journal keeps only ids and sizes (`sender/beside.go`). So it sees the same package again, but not a part of it. The guide says that this rule goes by the last delivery, which is no fix. The earlier listings are in the home, and could be compared.
