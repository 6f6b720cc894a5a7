# A correction sent an excluded folder that had been renamed
- Rows: B3 of the list at 9f0f77b
- Scripts: renamed-excluded-folder-is-sent
- Tests: TestACorrectionDoesNotSendWhatWasLeftOutUnderANewName
- State: mended
- Cost: a send examines each excluded entry, and keeps about 16 bytes for it. A correction with inherited patterns examines each entry once more. It asks for the patterns if an excluded folder was deleted and another folder is new

A model left this case open in [the fix for moved files](inherited-pattern-misses-moved-files.md). Version 1 left out `private`. The sender renamed it, and the correction sent it with at most a warning. All four forms of that fix went by names.

The send now notes each excluded entry's number and birth time, and later versions keep the note. An entry with both is refused under any name. The number alone would not do, since ext4 gives a deleted file's number to the next new one. Mount points are not examined, since a share may hang.

A copy has another number, and some shares keep no birth time. So each excluded folder must also still be excluded, at its path or by its number. If one is not, any new folder makes the send ask. A folder's modification time was considered instead, but folders that were made together share it.

Nothing shows a copy beside the original, or a file taken out of an excluded folder, which is never listed. Without birth times, nothing shows a renamed file either, or a renamed folder whose old name is in use again.

The guess about a folder that is gone was later removed, and its cost with it. [One rule for new paths](../inherited-patterns.md) took its place.
