# On Windows, the last rename could replace a file that had just appeared
- Rows: E6
- Scripts: none
- Tests: TestOnlyOneOfManyRenamesGetsAFreeName, under Wine
- State: mended. No real Windows has run it
- Cost: none

Found by a model that listed the manual's caveats. baton looked whether the name was free and then renamed, and Go's rename always replaces. A file that another program saved between the two was lost.

Windows has a rename that refuses, so baton now calls that. It takes paths, so both folders are first looked up inside the destination.
My first test had 30 rounds and passed without the fix. With 300 it failed three times of three.
