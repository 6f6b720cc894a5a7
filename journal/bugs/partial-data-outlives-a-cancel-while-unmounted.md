# Partial data outlived a cancel while its drive was away
- Rows: new
- Scripts: partial-data-outlives-a-cancel-while-unmounted
- Tests: TestPartialDataGoesWhenItsDriveReturns
- State: mended
- Cost: one `stat` of the folder for each look; the records of ended, unreceived deliveries are read again after each change of the folder, and once at the start

A model found it while it tested `watch`, hooks and backups. A running watch looked for the partial data in the bare mount point, found none, and never looked again. The plaintext stayed until a restart.

The watch now notices when another folder appears at its path, and then ends those deliveries again, as a restart does. That repeats no event. The check runs beside the looks, since a hung share would otherwise hold up every event.
