# Any file of the network lifts a restored folder's guard, so a removed gateway still comes back
- Rows: none (found after bb3da490)
- Scripts: any-file-freshens-a-restored-folder, old-file-of-the-backups-age-freshens-a-folder (open)
- Tests: TestAFileThatIsNoNewerThanTheBackupFreshensNoFolder
- State: mended, except for an outdated file that knows all that the backup does
- Cost: a list that was signed offline before the backup must reach the record nodes before their file counts

A model found it as a tester, and this is its note.

**Harm:** small leak (a removed gateway serves again; by reading, the page's former address too). **Takes:** an offline restore, and `network update` with the published network.json instead of a record node's. The hint names the right file, but the two have one name, and the wrong one is the one that the operator has. **Last release:** has it too; the fix is incomplete.
**Promise:** the changelog: an offline folder no longer "brings back a backup's gateways and page". GW7.

**Steps.** Add a gateway, back up, remove it. Restore offline. `network update published.json --dir root` (the file as `network init` made it) exits 0. `network gateways --add` for another gateway signs both. The record nodes then list 2, and the removed one's /healthz is ok. With a record node's file (`CONTROL=1`) they list 1.

**Cause.** `takeUp` (`cli/operate/change.go`) calls `authority.NoteFresh` after any file of the same network, even one with no list, or with an earlier list or epoch than the backup has.

**Fix.** `authority.Freshen` leaves the folder stale, and the command says why, if the file is behind the folder: an earlier epoch, or a list that is absent or earlier. The folder's own file does not count either.

**What is left.** A copy from the day of the backup has the same bytes as a record node's file if nothing has changed since. No offline check can tell those apart, unless record nodes sign and date their files, which is a new format.
