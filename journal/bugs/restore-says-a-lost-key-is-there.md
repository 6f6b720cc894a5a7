# `key restore` said that a lost key was there
- Rows: new
- Scripts: restore-says-a-lost-key-is-there
- Tests: TestAHomeThatHasLostItsKeyGetsOnlyItsOwnKeyBack
- State: mended
- Cost: none

A model found it while it tested `watch`, hooks and backups. The restore took the membership's file for proof of a key. A joined home without a key now gets it back, if the backup is whole and has the same membership. Nothing else is restored there, since the home's contacts and notes are newer.
