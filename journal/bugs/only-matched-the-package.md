# A pattern for some files took the whole package
- Rows: new
- Scripts: none
- Tests: TestAReceiveReplacesNoFileThatItWasNotAskedTo
- State: mended
- Cost: `--only ./PACKAGE/FILE` is now refused as matching nothing, as it is read for `--exclude`

A model that tested receiving found that `--only './film*' --overwrite`, in a package called `film`, replaced a file that it did not match.

The pattern was also tried on the package's own name, and a folder brings all that is in it. A leading `./` now means inside the package, unless that is one file. Any other pattern takes the package itself only if nothing in it matches.
