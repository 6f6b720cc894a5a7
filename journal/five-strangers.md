# Five strangers

The main job ends at houses that have no account, sit behind proxies and mostly use Windows. Each part had its tests, but none went from the studio's message to a signed receipt, and none ran the Windows build. A model wrote these tests and ran the trials below.

## One story for two interfaces

The story is written once, in terms of what a person does: send, look, sign, replace a link, ask for files and send them back. One kind of person uses the commands, and the other clicks in Chromium. Two scripts would have been easier to read, but would soon have checked different things.
In both, the judge is the files on disk and a proof that another member verifies. Squid's own log must show that it carried the package, since on loopback a house that ignored its proxy would succeed too.

The first run failed for the house on Windows, whose files' times differed by some nanoseconds. Windows counts in steps of 100 ns, so the story's files now have such a time, and the comparison stays exact.

## The tests of files under Wine

The first run passed, but with only 16 tests. Most test files were built for Linux alone, often for the sake of one call in one test.

| Option | Why, or why not |
|---|---|
| Leave it | No resume, merge or failing disk would run on Windows' code |
| Write other tests for Windows | They would repeat the same cases |
| **Build the same files for both** | Chosen. The tests that use Linux's calls moved to files of their own. Now 44 pass under Wine, among them a disk that fails at every step, and 20 skip with a reason |

Some failures were only in the tests: slashes in expected messages, and a mock disk that did not see Windows sync a file through its handle. Most of the 20 need what Wine or Windows lacks, or change a file that Windows keeps locked. Four show a true difference:

- Two write to a file after its last check and then restore its time, and the receive succeeds. On Linux the change time shows that write, but baton reads no change time on Windows. The manual states this limit. Reading NTFS's own change time might lift it.
- A second merge into one folder does not wait for the first, since the folder can't be locked. The check under the final name is then the only guard.
- A folder that another program moves on as soon as it has its name fails the receive with "Invalid handle". That may be Wine's fault, and only a real Windows can tell.

Wine 8 reports success for a symbolic link and makes none. So the case that sends only links passed while it tested nothing, and it now skips.

## The two minutes

The goal is that a house spends two minutes of its own time between the message and the receipt. A model scripted a house's steps once, outside CI.
Wine's Explorer started the Windows build with no arguments, as a double click does. Squid was named only in the Windows proxy settings, and a firewall dropped all direct calls.
Chromium opened the address that the program gave to the shell. It pasted the whole message, clicked Look, and clicked Receive with the default folder. The package had 3 MB.

| Seconds since the double click, on a busy machine | First run | Second | Third |
|---|---|---|---|
| The browser is asked to open the page | 10.6 | 10.6 | 10.6 |
| The files are shown | 12.7 | 12.7 | 13.2 |
| The receipt is on record | 14.8 | 14.6 | 20.8 |

Ten of those seconds pass inside Wine's `CoInitializeEx`. The figures leave out reading, getting the program, and Windows' warning about an unsigned one. No person was timed.

The first try failed with only "No more files." Wine had linked Downloads to its own folder, which it hides from listings, so Go's `EvalSymlinks` failed there. A real folder worked. The message should have named the path, and still does not.

Wine's trace showed that a send and a receive each call `SetThreadExecutionState` to stay awake, and take that back on the same thread.
The macOS code for that was compiled for Linux. It started a stand-in for `caffeinate` with `-i -w` and its own process id, and ended it afterwards.
