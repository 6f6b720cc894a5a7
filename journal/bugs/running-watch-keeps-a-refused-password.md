# A running watch kept a refused password
- Rows: new
- Scripts: running-watch-keeps-a-refused-password
- Tests: TestARunningHookTriesAChangedPassword
- State: mended
- Cost: one more field in Go, `Mail.CurrentPassword`; the file is read for each mail

A model found it while it tested `watch`, hooks and backups. The password's file was read once, and the refusal in memory held for any password. The file is now read before each mail, and a refusal holds only for its own password. A pipe, or a file that has gone, still gives the password from the start.
