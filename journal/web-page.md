# The web page

The page can read and write any file of its user, so the first question was who else could drive
it. The second was how to stay quick with 172,800 files and 33,000 lots. All timings here were taken at a load average of 290 to 900 on 32 cores, and are noisy.

## Signing in

These options were weighed by argument; only the last was built.

| Option | Why not |
|---|---|
| A secret in the query, then a cookie | Browsers send a host's cookies to all its ports, so any other user's server on loopback would get it |
| Starting the browser with the link | The link is then in the process list |
| A lasting secret in the fragment | A terminal puts a clicked link on a command line too |
| Checking the socket's owner in `/proc/net/tcp` | Linux only, and wrong where the browser runs outside, as with WSL |
| **A key that works once, and a session in the origin's storage** | Chosen |

One race is left: someone who watches the process list can spend a clicked link before the browser
does. A second use of a key therefore ends the first one's session, and the command says "paste".
That shortens the window and does not close it. On Linux the socket's owner is now [checked as well](bugs/other-user-takes-the-page.md).

## Choosing files

The plan was to pass ticked paths as `--only` patterns. Reading the matcher ended that: it costs
entries times patterns, `mix [v2].wav` also matches `mix 2.wav`, and `reel/a.wav` also matches
`reel/reel/a.wav`. `Listing.Select` now takes entries by index as well. Both traps are in tests.

A listing is in depth-first order, so a folder is a range of indices. The first version kept a sorted
list of chosen ranges and sorted it again at each tick. With 172,800 files chosen:

| | Untick one file | Choose all |
|---|---|---|
| Sorted list, rows built again | 1.54, 0.95, 1.30 s | 3.01, 2.22, 0.91 s |
| A byte an entry, running sums, rows kept | 0.03, 0.13, 0.02 s | 4.77, 1.24, 0.59 s |

This was the worst gap that the timing found. "Choose all" still fetches a range for every file. Its
answer became shorter too, but these runs can't show a gain.

## The page against the command line

Sending showed no clear gap. Receiving was slower on the page: for 1 GB, 1.35, 1.28 and 2.00 s against
1.37, 0.95 and 1.18 s; for 1 MB, a median of 0.24 s against 0.10 s in nine rounds. I had two guesses.
The list of transfers was synced under the lock that both the work and the page wait for. And opening
a delivery audited all its holders, just as the recipient began to fetch from them. I changed both.

For 1 GB the gap was then gone (medians of five: 2.11 s against 2.26 s), though that is within the
noise. For 1 MB the guesses were wrong: 0.29 s against 0.15 s, the same 0.14 s as before. Calling the
API with no browser settled it. Before the change it already took 0.150 s against the command's
0.189 s (medians of 15). So the 0.14 s is spent in the browser, which here draws without a GPU on a
crowded machine. Both changes stay: 40 recipients should not each audit 2,000 relays by looking.

One 1 GB send through the page took 8.83 s, against 3.8 to 4.7 s for the other four; I did not find
out why. The two rounds with 172,800 files are from before both changes.

## The custody picture

One cell a lot would be 2 pixels wide at 33,000 lots, and a single short lot would be lost in it. An
average would hide it too. So there are at most 240 stacks, each showing its worst lot. They are
ordinary elements, which follow the theme by themselves. Drawing took 50, 44 and 34 ms, and 604 ms
once at a load near 500. Missing copies are hollow, so colour is not the only sign.

## Memory

Each transfer has its own pool of up to 240 MiB. Three run at once and the rest wait. One at a time
would put a small send behind a 6 TB one for hours. A pool shared by all would be better, but needs
changes in both the sender and the fetcher, and was not tried.

## Found by the browser test and the screenshots

- Opening a folder moved the focus to its first row when the answer came, and took the keys that were
  being typed into the filter. The test typed "tmp", and the list was filtered by "t".
- A progress bar was empty at 2.8 of 23.4 MB. It was right once its CSS transition was removed.
- The error "Choose at least one recipient" stayed after three were chosen, and Send was below the
  fold. Errors now clear on input, and the button stays in view.
- 70 lots wrapped as 23, 23, 23 and 1. The grid now has 35 columns.

## The report

A sender can't read its own title back, since the listing's key is wrapped only for recipients. The
home therefore keeps a label for each delivery, and the report says that it is not part of the proof.
The proof is inside the page, so the two can't be parted or mismatched. An apostrophe at the start of
a cell is not enough for the CSV: where the separator is a semicolon, `a;=1` starts a new cell.

## Speed

These are from before format 2. Seconds, as medians, on one 32-core machine with 4 relays and `GOMAXPROCS=4`. Other work kept its load
average near 300 or above, so compare within a row only. The page's times run from the click to the
result on the screen, in headless Chromium with no GPU.

```sh
go test ./internal/e2e/page -run '^$' -bench . -benchtime 5x -timeout 0
```

| Input | Rounds | Send: command line | page | Receive: command line | page |
|---|---|---|---|---|---|
| 1 MB | 9 | 0.26 | 0.29 | 0.15 | 0.29 |
| 1 GB | 5 | 3.9 | 4.5 | 2.3 | 2.1 |
| 172,800 files, 173 MB | 2 | 4.9 | 5.3 | 8.2 | 7.6 |

| On the page | |
|---|---|
| A folder of 172,800 files: open, next page, choose all, untick one | 0.7, 0.4, 0.9 and 0.01 s |
| Drawing the custody of 33,000 made-up lots on 2,000 relays | 0.05 s |
| Memory of `baton ui` with six sends of 300 MB started at once | 498 MB at the peak, 37 MB afterwards |

## A coordinator's page

A trial as a delivery desk found fifteen kinds of fault. Most had one of three causes.

**The page showed the record's fields, and not what follows from them.** "Expires: Never" was true of
the field and false of the data, which goes a day after the last receipt. A delivery now opens on three
sentences: is it safe, whom does it wait for, and when does the data go. Only `terms.js` words the last,
also for the Revoke dialog. My first wording there was "within a day". The term counts from the last
receipt and not from the revocation, so the data may go at once, and the dialog works out the date.

**A row knew only its own run.** It offered Resume for a delivery that had been cancelled, or received
by another row. Each read of the records now settles the idle rows. Removing such rows would have lost
the only way to their partial data, so one stays while it has any. A second download after a
receipt is not ended by that receipt: its job notes that it began signed.

**Hints were in the command line's words.** A typed remedy on each error would have touched about twenty
places in nine packages, for one reader. The server instead looks for the option or command that a hint
names, since those never change, and drops a hint that names one it does not know.

Smaller choices:

- "All but this one" needed the siblings of every folder above, which the browser may never have seen. The
  browser now keeps a mark for each entry, and signed sums only where an entry differs from its folder. It sends
  runs of indexes, and the server, which has the tree, turns them into entries.
- The picture stayed "Safe" while relays died. An audit on a timer would have each open page call 2,000 relays. The page
  follows the keepers' verdict, and audits only when that differs from the picture.
- Recovery took 55 s to show because the pause after a read is five times its length, and a failed read
  takes 11 s. A failure is now followed by 2 s.
- A new speed limit restarts the run, which resumes. That needs nothing from the engine.
- The form's draft is the form's own element, kept while other views show. There is no second copy of its state.

## The rules in detail

As they stood at commit 324d351. The manual has the outline, and the code has the present numbers.

### What the page shows

| View | Lets you |
|---|---|
| New delivery | send one or several paths to contacts, teams and links, kept to regions or volunteers. It counts the files first, and keeps a draft while you look elsewhere |
| Receive by link | paste a link, and receive and sign. It needs no invite, and is all that an empty home shows |
| Inbox | read the title, note and files before the key is collected, and receive all or the ticked ones. A sender who is no contact is marked, and their title is not fetched unasked |
| Sent | see whether it is safe, whom it waits for and when the data goes; copy, revoke and reissue links; add, revoke, cancel, change the terms, allow more relays; save the report and the proof, also with files |
| Transfers | stop, resume, edit, change the speed limit, delete partial data |
| Contacts | copy your id, and name others |

File search matches part of a name, part of a path if it has a `/`, or a pattern with `*` and `?`.
Titles are kept in the home, so a delivery sent from another home shows its id.
The page works by keyboard and at a phone's width. It needs a browser of mid-2024 or later, and is tested in Chromium only.

Each stack is a lot and each block a copy; a hollow block is a missing one. Above 240 lots, a stack
shows the worst of a run of lots. A check audits every holder, as `baton custody` does. It runs when the sender
opens the delivery, for a recipient on request, and again when the keepers' verdict, asked every ten
seconds, differs from it. Lists ask for that verdict once a minute.

Resume never makes a second delivery of one that was cancelled or finished elsewhere, unless it is lost.
Remove only takes a row off the list: an unfinished upload stays under Sent until you cancel it, and
partial data stays in its folder. Files are marked as saved for as long as their row is listed.

### The guards

| Against | Guard |
|---|---|
| Other machines | It listens on 127.0.0.1 only |
| Other local users | Every call needs a session, which only the 128-bit key in the printed link buys. baton starts no browser, so it puts the key in no command line |
| A link that leaks | A key works once. A second use ends the session that the first bought |
| Servers on other loopback ports | There is no cookie. The key is in the link's fragment, and the session is in the storage of this port's origin |
| Other sites, DNS rebinding | `Host` must be the listening address. `Origin` and `Sec-Fetch-Site`, if sent, must be the page's own. It can't be framed |
| A delivery's link in a history or a log | It travels only in the bodies of requests and answers, and is not stored. A sender's is derived again each time that it is shown |
| Markup in a name, title or note | The page only ever makes text nodes. Its content security policy allows no inline script and, through Trusted Types, no string as HTML. File names show control and direction characters as escapes |

Paste the link rather than click it. A terminal passes a clicked link on a command line, where
another user who is watching could spend it first, and would be signed in until your browser
presents it. Sessions end with the command. Whoever has one can read and write files as you.
