# The page offered the wrong folder for an update, and forgot that it was one
- Rows: A1 and A2 (P1, P2), C2 (P8, P9), C12 (P10, P11, P17, P18, P20)
- Scripts: page-replace-deletes-unnamed-files, page-update-merges-into-another-senders-folder, page-offers-a-folder-whose-copy-is-gone
- Tests: TestAnUpdateOnThePageTouchesOnlyWhatItSays, TestACorrectionOnThePageIsNoMoreOpenThanTheLast
- State: mended
- Cost: one read of the file list before an update is queued

Found by a model that used the page in Chromium. The losses came from the update's own rules, which have their own page. The page added these faults:

| Fault | Fix |
|---|---|
| It offered the folder that was used last, which could hold another sender's package of that name | It offers the folder where the latest earlier version went |
| Without the tick box, the refusal led to "Replace them", and never to the update | The row offers **Update that copy** |
| The tick was lost at a restart or an Edit | It is stored with the job, and the Edit dialog shows it |
| With the box ticked, a folder that had no copy got a second one | That is refused in the dialog |
| A kept file was named only in a folded warning, and a replaced one stayed marked "Saved" | The row names what stays, and an update's changed files lose the mark |
| A replaced version was "waiting for" people, and a lender was said to be deleted | Each has its own sentence |

The tick used to be left unsaved on purpose, since it allowed replacing any file. It now allows replacing only an earlier version's bytes, so it is safe to keep. Consent to replace named files is still forgotten at a restart.

A model that tested these fixes found two gaps in the offer. It took the first folder by name, though its copy was deleted. And it knew only whole copies, so after a part it fell back to the folder used last, where the update added its files to another sender's package.
The offer now looks for the package's name, whole copies first and then parts. The dialog also refuses a folder that no version went to, if it has none of the names at the package's top. A moved copy in which every such name has changed is refused too; the row's **Update that copy** still takes it.

That fix first took every folder that a receive had tried for one with a part. The next tester got it to offer a folder that had refused the package (page-offers-a-folder-that-refused-the-earlier-version). A finished part now has its own note.

A later try found that **Replace them** covered more than the row had named, and that an old row took a folder back a version. [Consent](../consent.md) has the rule that replaced both.

The finished row also said "Since the earlier version" of what had happened in the folder: a frame that the user had moved away counted as added. Comparing only the two versions was considered, but a script that takes in the changed files needs the folder's changes. So the lists stay, and say which of the two they are.
