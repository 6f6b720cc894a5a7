# A refused `join` leaves a key that blocks `key restore`
- Rows: none (found after bb3da490)
- Scripts: refused-join-blocks-the-restore
- Tests: none
- State: open
- Cost: none

A model found it as a tester, and this is its note.

**Harm:** other (a dead end with a way round). Plain use. **Promise:** A12, an old backup suffices.

**Steps.** On a new laptop the user first tries her old invite: "already used". baton's hint for that home then says to run `key restore`. That exits 5: "already holds a key, which is never replaced". Its only advice is to set `BATON_HOME` for good. She must guess that the key is worthless, and delete it.

**Cause.** `home/join.go`, `Home.Join`, keeps its new key after a final refusal. `home/backup.go`, `restoreFile`, can't tell it from a user's key.

**Rule.** A join that is refused for good removes the key that it has made, or the restore puts that key aside.

**Also seen, no script.** A backup carries the notes of the old computer's mount points (`work/received/ID/place.1.*`). On the new computer, a receive of that delivery under such a path exits 5, "an earlier run used a drive at ..., which is not mounted". Its hint names the note to delete.
