# A stopped merge asked for its room again
- Rows: new
- Scripts: stopped-merge-wants-its-room-twice
- Tests: TestAStoppedMergeNeedsNoRoomForWhatItHasMoved
- State: mended
- Cost: none

Found by a model that tested the files on disk. The rerun counted the files that had already moved as files that might be replaced, and exited 5 for lack of space.

A resumed receive no longer counts files that are in place: the first run did. Leaving out only the moved files would have failed at a second stop, which forgets them.
