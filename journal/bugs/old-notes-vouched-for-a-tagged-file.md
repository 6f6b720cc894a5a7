# The times of old notes vouched for a tagged file
- Rows: none; caused by the fix in d5eddf55
- Scripts: old-notes-vouch-for-a-tagged-file
- Tests: TestTheTimesOfTheHomesNotesProveNoFile
- State: mended, by undoing that proof
- Cost: a part that 9f0f77b took, or an edited file's neighbour, again needs `--replace` once the relays no longer give its version

Found by a model that tested [the proof of old parts](update-replaced-own-files.md). `--overwrite` replaced a file that the user had tagged, and signed.

Commit 9f0f77b wrote one note before a receive and one after it. The update took any file that was born and last changed between the two for one that this receive had verified. But the first note stays after a kill, so the period can last for days, and a receive with `--only` never looks at the other files. The proof even overruled marks that did not match.

Two repairs were considered. Letting the marks overrule the times leaves a file's first and last piece, which is where taggers write. Counting only the files that the run wanted needs its patterns, and the notes don't hold them. So the proof is gone, with its test. The refusal that it had mended is open again; it destroys nothing.
