# An unquoted `--exclude *.xlsx` sent the spreadsheets
- Rows: none (found after bb3da490)
- Scripts: none
- Tests: TestAnUnquotedPatternSendsNothing
- State: mended
- Cost: a file can no longer be sent both by itself and inside its folder

A model found it as a tester. The shell made the pattern into `--exclude budget.xlsx fees.xlsx`. baton saw two paths and advised `--name`, and with that it sent `fees.xlsx` twice.

**Cause.** A path could lie inside another of the paths.

**Fix.** That is refused, with the hint to quote the pattern. I thought that this covered every case, but a tester of the fix kept the sheets beside the folders that were sent. So a pattern is also refused if it matches nothing, and names a file beside a named path of the same extension.

**Left.** If the shell finds one match only, nothing shows that a pattern was meant. The send then warns if it matches nothing.

**Not taken.** Refusing a path that directly follows a value of `--exclude` would also refuse `--exclude '*.tmp' a b`, and the flags' library does not keep that order.
