# Going back to the first version destroyed an edited file
- Rows: none; found after the list at 9f0f77b
- Scripts: going-back-destroys-an-edit, going-back-to-the-first-version-has-no-plan
- Tests: TestGoingBackToTheFirstVersionKeepsAnEdit
- State: mended
- Cost: once a home has received a later version, repairing any copy of the first one needs `--replace`

Found by a model that tested the fixes to updates. Bob had version 2, saved his own work into a reel, and received version 1 with `--overwrite`. It exited with 0, and his work was gone. A kill among those moves also left a mixture that no rerun could mend once the delivery had ended.

A receive counted as an update only if the record named an earlier version. The first fix had left a first version a plain overwrite on purpose, with no proof and no plan, although going from version 3 to 2 had both.

A first version is now an update too if the home has received a later one. A home that knows no later version still overwrites, as with any other package.
