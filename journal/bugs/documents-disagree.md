# The documents contradicted each other, or the program, in 28 places
- Rows: E5
- Scripts: none
- Tests: none, since these are sentences
- State: mended where the sentence was wrong. Five places wait for bugs that have their own pages
- Cost: none

Found by a model that listed every promise of commit 9f0f77b. Most are one rule told in three places, of which a later change updated one: the manual, a command's help and the Go comments.

| Ids | What disagreed | Outcome |
|---|---|---|
| X4, X16 | How old a verdict and a full read can be | The short statements now link to the full one |
| X9 | "Commands wait as long as it takes" | The three cases that end sooner are named there. Each is a refusal or lies beyond the tolerated faults |
| X11 | A change of nodes keeps every promise, but `--rescue` may not | A rescue is for two lost nodes of five, and the promise says so |
| X17 | No relay outside a restriction has a piece, but audits show 16 KiB | Both are true, and now stand together |
| X18 | "Every part of your files", and `--changes-only` | The README names that flag's limit |
| X19 | What reopens a delivered delivery | Revoking a signer does too |
| X20, X23, X29, X34 | Help and Go comments on `--only`, `cancel`, `--expires` and `--keep` | They now say what the manual says |
| X21, X22, X31, X32, X33 | Figures and fields in Go comments and the changelog | Corrected |
| X24, X27, X28, X30, X36, X37 | A rule stated without its exception | The exception is added |
| X35 | A link is for "the first computer", or the first home | It stays. Those texts are for strangers, who have one home and no word for it |
| X8, X13, X25, X26, X38 | The program falls short: queries' time limits, a cheat's quota, a damaged record node, a lowered capacity, and 300 sends at once | The promise stays, and the program is to be mended: rows D7, B11, D4, E4 and D3 |

A later model found one more: a report lists the files after a mere `show`, as a list shows the title. The sentence now says so.
