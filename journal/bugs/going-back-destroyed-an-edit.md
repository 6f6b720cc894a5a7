# Going back to the first version destroyed an edited file
- Rows: none; found after the list at 9f0f77b
- Scripts: going-back-destroys-an-edit, going-back-to-the-first-version-has-no-plan, going-back-past-a-missed-version-destroys-an-edit, unused-link-cannot-go-back-a-version, going-back-in-another-home-omits-the-check
- Tests: TestGoingBackToTheFirstVersionKeepsAnEdit, TestGoingBackPastAMissedVersionKeepsAnEdit, TestGoingBackKeepsAnEditThoughTheFirstVersionIsNotMarkedAsReplaced, TestAnUnusedLinkCanGoBackAVersion, TestGoingBackInAnotherHomePointsToCheck
- State: mended
- Cost: once a first version is replaced, repairing any copy of it needs `--replace`. Going back past a missed version reads all file lists in the home. Receiving a later version syncs one more small note

Found by a model that tested the fixes to updates. Bob had version 2, saved his own work into a reel, and received version 1 with `--overwrite`. It exited with 0, and his work was gone. A kill among those moves also left a mixture that no rerun could mend once the delivery had ended.

A receive counted as an update only if the record named an earlier version. The first fix had left a first version a plain overwrite on purpose, with no proof and no plan, although going from version 3 to 2 had both.

The next fix made a first version an update if the home had received a later one, which it found by following the successors on record. Another model broke that chain with a version 2 that was only for Carol. Bob could not read it, so his version 3 was not found, and not finding it meant overwriting. The same happened from any other home.

Now a delivery is an update as soon as its record says that it was replaced, so a search that finds nothing can only cause a refusal. To spare the user that refusal, the search goes on past an unreadable version among the home's own deliveries.

The record gets that mark only after the correction's handoff, and a send can be killed in between. So a home that receives a later version also notes it beside the first. Searching the home at every `--overwrite` would have done without the note, but at one record read for each earlier delivery of the same name.

A third model found two places that still knew only earlier versions. The trial before a link is used refused files that the home could prove, and the refusal in another home did not advise `check` of the later version. Both now look in both directions.
