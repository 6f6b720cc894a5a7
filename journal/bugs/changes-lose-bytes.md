# The list of changes lost the bytes of names that are not UTF-8
- Rows: new
- Scripts: changes-lose-a-names-bytes
- Tests: TestWhatCommandsSayOfLocalFiles
- State: mended
- Cost: none

Found by a model that compared `--json` with the disk. Two Latin-1 names became the same replacement character, so one name was both added and removed. `path` and `extra` were escaped before they went into JSON, and `changes` was not. Now it is.
