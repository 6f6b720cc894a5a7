# A correction was more open than the version that it replaced
- Rows: B3
- Scripts: correction-sends-what-was-left-out, named-link-loses-its-passphrase, empty-to-sends-a-correction-to-all, emptied-note-is-inherited
- Tests: TestACorrectionLeavesOutWhatWasLeftOut, TestACorrectionIsNoMoreOpenThanWhatItReplaces
- State: mended
- Cost: one small file for a send with `--exclude`, and the flag `--no-exclude`. The first correction of such a send by an earlier release must repeat the patterns

Models that tested the page and the command line found these. A correction sent the files that `--exclude` had kept back, and gave a named house a link with no passphrase. `--to ""` went to everyone, and `--note ""` kept the note.

Inheritance took an empty value for a flag that was left out. The patterns were not stored, and the links' terms were inherited only together with the recipients.

Each term is now the flag if it is given, and otherwise inherited. The patterns lie beside the delivery's listing, so a backup has them. They are checked against the journal's hash, which also shows that an earlier release had some.

Copying the patterns as they were typed would still have leaked. A pattern may begin with the package's name, and a correction often comes from a folder of another name, where an inherited pattern may match nothing. So the name is stored too, and taken off.
A rerun takes its links' terms from its journal, or it would be refused as another request.

All links of one send have the same terms, so they get the strictest. A pattern with a slash does not follow files that have moved inside the package; the send warns that it matches nothing.
