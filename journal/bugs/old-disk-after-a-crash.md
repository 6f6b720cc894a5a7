# After a crash, an old folder passed for the present one
- Rows: A3 of the list at bb3da490
- Scripts: old-disk-after-a-crash-passes-for-whole
- Tests: TestAnOldDiskDoesNotPassAfterACrash
- State: mended
- Cost: none

A model found it. A relay was killed before it had saved its life, and signed again for its new lots at the old count. An older copy of its folder then upheld that list, and only routine audits found the loss.

**Fix.** A start adds the lots that its saved life lacks to the counter. That follows from the disk alone, so nothing need be saved before the relay signs.

**Not taken.** Adding one fails if the old copy was itself taken between two saves. A new life at each such start has every crash announce all deliveries again.
