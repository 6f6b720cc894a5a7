# A second folder's `received` had the first one's id
- Rows: new
- Scripts: second-received-has-the-first-ones-id
- Tests: TestEachFolderReceivesUnderAnIDOfItsOwn
- State: mended
- Cost: each `received` reads the log once for each other folder of the same watch

A model found it while it tested `watch`, hooks and backups. A hook that drops repeats by their id never heard of the second copy. The watch counted other folders' events only for the kinds that can be undone. It now counts them for `received` too.

As for the other kinds, only folders of a watch with the same senders and hooks count. So a try without the hook can still give an id that the hook has had from its old folder.
