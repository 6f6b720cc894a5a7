# One file was signed for under two names
- Rows: new
- Scripts: one-file-is-signed-for-as-two
- Tests: TestOneFileIsNotFoundUnderTwoNames
- State: mended
- Cost: none

Found by a model that tested the files on disk. On exFAT, `Mix.wav` also opens as `mix.wav`, so a package with both, and equal bytes, looked whole. Only a new stage looked for such clashes. Now every look at a tree counts one of two clashing entries as missing if their folder lists only one name.
