# A correction sent a copy of an excluded file
- Rows: B3 of the list at 9f0f77b
- Scripts: copied-excluded-file-is-sent
- Tests: TestACorrectionDoesNotSendACopyOfWhatWasLeftOut
- State: mended
- Cost: a send keeps about 16 bytes more for each excluded file. A correction reads 4 KiB of files that share a size with one, and all of those whose samples match. One that means to send such a copy must give its patterns once

A model found it. Version 1 left out `fees.csv`. The sender copied it to `fees-final.csv`, and the correction sent that. No pattern matched, and a copy has a new number and birth time.

A send now notes each excluded file's size and modification time, and still reads none. A correction that inherits patterns refuses a new path with the bytes of an excluded file that still has both.

Equal bytes alone were the first idea, but they don't say which file is the copy. A build may copy a new take to an excluded `latest.mov`, so the excluded file must be unchanged. A sender may restore `scene` from `scene.bak`, so the path must be new. Empty files, and bytes that a sent file has too, give nothing away.

[Other copies](saved-excluded-file-is-sent.md) are still sent.

The comparison of bytes was later removed, and its cost with it. [One rule for new paths](../inherited-patterns.md) took its place.
