# The way to a node

Behind a gateway that inspects TLS, commands said to try later and `doctor` blamed a firewall. No waiting helps there, and the firewall was open.

A connection has four steps: the name, a proxy's tunnel, TCP and TLS. Only the dialler knows which one failed, so it words the error and gives the hint.
The alternative, to guess from the error in each command, is what `doctor` had done. The hint was then lost twice on its way up:

- A quorum's failure joins its causes as text, so that one node can't class the error. It now takes a hint that so many nodes share that they alone leave no quorum.
- A timeout kept only the words of the last trouble. It now keeps its hint.

A call that is cut short by its deadline says nothing of the step, since `net/http` dials in the background. So `doctor` also connects to one node directly,
and uses that only if none answers. A command learns of a stalled handshake after the dialler's 10 s, just before a query gives up.

An inspecting gateway still gives exit code 75, and a send goes on waiting: a laptop may move to another network, and a hotel's sign-in page looks much the same.
The test plays five gateways as proxies on loopback. A failed lookup and dropped packets are worded but not tested.

## Smaller mismatches

| Subject | Found | Seen |
|---|---|---|
| ntfs-3g left a hidden folder after each receive | I first blamed the lock and FUSE's late release, and retried the removal; the test still failed. The ledger of written pieces was still open. It is now closed first, and the retry stays for the late release | on a real mount |
| 32-bit builds | `os.Root` leaves out `O_LARGEFILE`, which two places now add | a `GOARCH=386` build sent and received a folder with a file of 2.3 GB, once, by hand. No test builds one |
| The Debian package | lintian gave 4 errors and 4 warnings. It now gives none, with three overrides that state their reasons | by hand; the scripts did not run under systemd |
| `ProtectHome` | `tmpfs` hides as much as `yes`, and lets `BindPaths` show one store. Dropping it would show every home to a service that faces the internet | only `systemd-analyze verify` |

Renames on Windows are now retried for two seconds, a silent NAT-PMP router is told from a refusing one, and hash lists ignore every name that a send skips. The first is only compiled, and the others are tested without a real router or the ASC's tool.
