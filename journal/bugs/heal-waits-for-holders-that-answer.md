# A recipient's heal waits for relays that "do not answer", though all are up
- Rows: none (found after bb3da490)
- Scripts: heal-waits-for-holders-that-answer
- Tests: none
- State: open
- Cost: none

A model found it as a tester, and this is its note.

**Harm.** Every copy of every lot is damaged in one row. A recipient with the right file heals. It prints "relays that may hold parts ... do not answer" until --timeout (45 s tried; exit 75, with advice to check this machine's connection). She is never told that no surviving lot is left for a gift, and to ask the sender.

**Promise.** docs/design/custody.md, Healing: "If too few are left, the command exits with 1 and names the home or the version that can heal"; C5's "advice that can't work".

**Steps.** The script beside this. Shown on 3 relays, and on 5 with 2 outbound-only. CONTROL=1 spares four lots, and heal exits 0.

**Cause (by reading).** A holder whose lots are all withdrawn refuses its audit and counts as silent, so the verdict is `Unknown`. `stock.unlessSilent` (internal/role/heal/stock.go) turns the final error into `fault.Later`.

**Last release.** It has it too (run).

