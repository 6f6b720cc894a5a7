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
