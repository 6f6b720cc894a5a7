# An update's marker kept a cut folder
- Rows: none; caused by the fix in e78970dd
- Scripts: marker-keeps-a-cut-folder
- Tests: TestTheMarkerKeepsNoCutFolder
- State: mended
- Cost: one more synced note for each read-only folder that is tried

Found by a model that tested [the marker](stopped-update-disowned-its-own-folder.md). Under a read-only top folder, a folder that the sender had cut stayed, empty, and was named as extra.

The marker went into the last step's folder, which could be a cut one, and it must outlast the removal of folders. It now goes into the outermost writable folder on the way there. If that one is cut, its parent is read-only, so it would stay anyway.
