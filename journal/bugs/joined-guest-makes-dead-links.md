# A guest who joins a renamed network makes links that nobody can open
- Rows: none (found after bb3da490)
- Scripts: joined-guest-makes-dead-links
- Tests: TestAGuestWhoJoinsARenamedNetworkMakesLinksThatOpen
- State: mended
- Cost: none

A model found it as a tester, and this is its note.

**Harm:** her `send --to-link` says safe, and the recipient's `receive` ends with 75 ("it is of another network, or has another file of it"). **Takes:** rare: the operator has edited the name in the nodes' files, the case that the B7 fix means to keep working. **Last release:** right, so this is a regression.
**Promise:** a link that `send` prints can be received.

**Steps.** Gina receives by a link. The network is renamed in the operator's, record nodes' and relays' files. Gina joins with a fresh invite, and sends by a link. A stranger can't open it. If she used no link before (`CONTROL=1`), it works. It also works while a relay in the link still has the old file.

**Cause.** `Home.Join` (`internal/home/join.go`) now keeps the guest's file if its hash differs from the invite's. Her links name that hash, and `chain.fetchFrom` finds no node that serves it. By reading, the same keeps a guest's edited addresses and timers, which `Network.Is` does not cover, and no command replaces them.

**Fix.** If `Is` holds, `join` takes the invite's file, learns the guest's epochs, and notes the guest's former hash, so that her old links still lead there.
