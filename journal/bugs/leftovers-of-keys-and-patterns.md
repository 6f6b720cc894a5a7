# A saved password, a copied excluded file, and a contact's old key
- Rows: B8 of the list at bb3da490
- Scripts: copy-from-an-excluded-folder-is-sent, second-contact-leaves-the-old-key
- Tests: TestNoNoteHasTheEndpointsPassword, TestACorrectionDoesNotSendACopyOfWhatWasLeftOut, TestACorrectionAsksAboutAKeyThatChangedBeforeTheHomeKeptNotes
- State: the first is mended, and the others in part
- Cost: one more question after a sent file is restored from an excluded backup, and one for an old delivery to people who are no contacts

A model found the first by searching a home for secrets. The others were known limits.

**The password** in `AWS_ENDPOINT_URL` was part of the server's name in the notes. No request uses it, so it is dropped when the settings are read. Old notes lose it when they are next opened, and stay in use.

**An excluded file that is copied over a sent one** has no new path and no trace. A changed file is now compared with the excluded files of its size, at both ends. A restore from an excluded backup is the same act, and so asks too.
What lies in an excluded folder stays unseen: walking it would read caches and dead shares, which is why people exclude them. Asking about every changed file would catch all, and would stop every correction.

**A key that changed before the home kept notes** has left one sign, an heir who is no contact. [Asking about those](../changed-keys.md) had been rejected since it would ask at each correction. It now asks only for deliveries from before the notes, and so once.
A second contact beside the first stays open. Nothing tells a person's new key from another person.

The first form of the question about strangers also stopped at a house that had used its link, which `TestReleasedVersionsGoOn` showed on the data of two releases. Teams of one are now left out of it.
