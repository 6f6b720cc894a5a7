# A watch wrote under a drive that was not mounted
- Rows: A7
- Scripts: watch-fills-disk-under-drive
- Tests: TestANoteThatCannotBeReadPassesNoFolder
- State: mended
- Cost: none

A model that tested `watch`, hooks and JSON found it: with the drive of an earlier `receive` away, a watch filled the disk beneath and signed, and the other way round.
Watches kept a list of drives of their own. There is now one, `Home.Drives`, which also reads the old list. A note that could not be read
passed for none, which a model saw by reading; that now fails the check.
