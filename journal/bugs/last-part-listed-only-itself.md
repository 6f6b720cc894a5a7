# The part that completed a folder listed only itself
- Rows: new
- Scripts: last-part-signs-with-a-partial-hash-list
- Tests: TestThePartThatCompletesAFolderListsAllOfIt
- State: mended
- Cost: none

Found by a model that tested the files on disk. The receive signed for everything, but its hash list kept the part's selection. The list now covers all files if the receipt does. Changing the selection before the check of the whole would have spoilt the part's list whenever that check fails.
