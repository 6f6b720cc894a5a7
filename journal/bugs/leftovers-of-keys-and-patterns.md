# A saved password, a copied excluded file, and a contact's old key
- Rows: B8 of the list at bb3da490
- Scripts: copy-from-an-excluded-folder-is-sent, second-contact-leaves-the-old-key, move-from-an-excluded-folder-is-sent (open), unlike-second-contact-leaves-the-old-key (open)
- Tests: TestNoNoteHasTheEndpointsPassword, TestACorrectionDoesNotSendACopyOfWhatWasLeftOut, TestACorrectionAsksAboutAKeyThatChangedBeforeTheHomeKeptNotes, TestAChangedFileWithTheSizeOfOneInAnExcludedFolderIsNamed, TestAChangedObjectWithTheSizeOfAnExcludedOneIsNamed, TestASecondContactOfALikeNameNeedsOneDecision
- State: the first is mended, and the others in part
- Cost: one more question after a sent file is restored from an excluded backup, and one for an old delivery to people who are no contacts. A correction that inherits patterns lists the excluded folders, and asks about a changed file that merely has the size of one there. A new contact such as `bob's assistant` causes one question

A model found the first by searching a home for secrets. The others were known limits.

**The password** in `AWS_ENDPOINT_URL` was part of the server's name in the notes. No request uses it, so it is dropped when the settings are read. Old notes lose it when they are next opened, and stay in use.

**An excluded file that is copied over a sent one** has no new path and no trace. A changed file is now compared with the excluded files of its size, at both ends. A restore from an excluded backup is the same act, and so asks too.
Asking about every changed file would catch all, and would stop every correction.

What lies in an excluded folder was at first left unseen, since people exclude caches and dead shares. A correction with a changed file now lists such folders, and enters no mount. A send promises to read no file there, so the same size is enough to ask. That also serves a bucket, whose listing has the sizes. Frames of one size in an excluded cache therefore cause a question at each correction.
A file that is moved out of such a folder, or whose original is deleted, leaves nothing to compare with. Noting every size at the first send would show it, and would put a walk of all caches before every send. That was not built.

**A key that changed before the home kept notes** has left one sign, an heir who is no contact. [Asking about those](../changed-keys.md) had been rejected since it would ask at each correction. It now asks only for deliveries from before the notes, and so once.

**A second contact beside the first.** No fact tells a person's new key from another person. Asking after any new contact would catch all, and would have a studio retype 40 recipients at most corrections, which drops people. So the send asks if a newer contact's name has the words of an heir's. That is a guess, so it only asks: the page keeps the old id in its form, and `autosend` takes the two for different people. A second contact under an unlike name stays unseen.

The first form of the question about strangers also stopped at a house that had used its link, which `TestReleasedVersionsGoOn` showed on the data of two releases. Teams of one are now left out of it.

## A regression: the guess chose recipients

A model that tested the change found it. With a contact `bob-assistant` beside `bob`, `autosend` held a card's correction as `key_changed`. After `--allow` it went to the command's recipients, as after a true change of key. So someone who had since been added to the command got the whole old card, and someone added to the delivery was dropped.
Now a consent to a mere guess keeps the inherited recipients, and is noted with the earlier version. Only a command that names the second contact in place of the first confirms the guess. `TestALikeNameChoosesNoRecipient` shows both.

The same tester saw that contacts such as `post` and `post-london`, which are older than the upgrade, hold each earlier card once. The changelog says so. A repeated `--ref` of a lost delivery also advised putting its files back, which fails if their times differ. It now names `baton heal`; the script `ref-hint-for-files-put-back` shows that.
