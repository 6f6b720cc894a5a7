# After an upgrade, a rerun took unchanged files for another package
- Rows: none (new with the fix for A2)
- Scripts: upgraded-rerun-skips-more-and-regrants, rerun-with-fewer-files-regrants, changed-junk-regrants-after-upgrade
- Tests: its scripts
- State: mended
- Cost: a half-done upload that holds a secret key, a partial download, a nested `$RECYCLE.BIN` or an excluded path is still cancelled and begun anew, since those must not travel

**Found** by a model that tested upgrades. Commit da7122e sent a `Thumbs.db` that the shell's `*` had named, and this release skips it.
So the same command saw a changed source. It cancelled a half-done upload, or made a second delivery, which a revoked recipient got since its size differed.

| Cause | Fix |
|---|---|
| The scan's rules had changed under a journal | While the attempt's own listing has named junk, its scans take that too. A new attempt does not |
| Any other size made "another package" | It takes a file that is new or has another size. Fewer of the same files are refused, whatever left them out |

A model that tried this fix let that `Thumbs.db` grow, which made another package again. Junk no longer counts for that.
