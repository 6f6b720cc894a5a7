# An interrupted `relay drain` never told that the drain had ended
- Rows: new
- Scripts: finished-drain-is-never-told, old-drains-note-vouches-for-a-new-drain
- Tests: TestARerunOfADrainTellsOfItsEndUntilTheRelayRunsAgain
- State: mended
- Cost: one more small file

A model interrupted the command, and let the drain end unwatched. The rerun exited 1 with "start it", just as for a relay that had stopped halfway, so the volunteer had to guess. Commit 9f0f77b has it too.

The relay neither logged nor stored the end. It now does both, and the rerun reports it with its time, since the other holders may have failed since. The note is not part of the order to drain, because writing that would undo a `--cancel`. Any start removes it.

A model then kept a note alive through a start with a read-only folder, and it vouched for a later, unfinished drain. `--cancel` now removes it too, and a note that is older than the order does not count.
