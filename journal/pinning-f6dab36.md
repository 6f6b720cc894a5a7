# The stored data of f6dab36

Three archives like those of 9f0f77b were made by f6dab36's own build. The one with versions now holds a real plan of a killed update, with its marker and a cut file set aside.

A fourth kind, `choices`, is new. f6dab36 restated a removed deputy's unfinished edits in the sender's name, and later builds write no such statements. So only stored data can show that they still read as they did. The archive has a restated revocation, naming and term, and what that release printed for `status` and `log`. A later build must print the same, except for new fields and for what it has checked just then. The edits were left half done by real commands, while two record nodes could not write. The archive also has a correction that inherited `--exclude`.

Most of an archive is lots, and each is there three times, which a zip does not notice. Storing a lot once took the archive with work under way from 6.3 MB to 2.8 MB. The one with versions has 5.2 MB, where that of 9f0f77b has 11.4 MB. All four have 9.2 MB. A `go.mod` in their folder keeps them out of the module's zip.

The new data failed an old test, also under f6dab36 itself. The test took the second recipient for the revoked one, which two earlier archives had happened to satisfy. It now looks her up by id.
