# A release deleted a lot file of an unknown version
- Rows: new (G7)
- Scripts: none
- Tests: TestALotFileOfANewerFormatIsKeptAndNotSignedFor
- State: mended
- Cost: such a file keeps its space until a program that knows it runs, also if a flipped bit has made the version

A model that compared the manual with the code left this as a lead. The formats promise that such a file is never deleted, but a release, or a new copy of the lot, removed it by its name alone.
The store now reads the header of a file that it has not vouched for before it removes it. It was shown in a test of the store, since no release writes another version.
