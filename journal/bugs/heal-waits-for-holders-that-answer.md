# A recipient's heal waits for relays that "do not answer", though all are up
- Rows: none (found after bb3da490)
- Scripts: heal-waits-for-holders-that-answer
- Tests: TestARecipientIsToldToAskTheSenderIfEveryLotIsDamaged
- State: mended
- Cost: none

A model found it as a tester, and this is its note.

**Harm.** Every copy of every lot is damaged in one row. A recipient with the right file heals. It prints "relays that may hold parts ... do not answer" until --timeout (45 s tried; exit 75, with advice to check this machine's connection). She is never told that no surviving lot is left for a gift, and to ask the sender.

**Promise.** docs/design/custody.md, Healing: "If too few are left, the command exits with 1 and names the home or the version that can heal"; C5's "advice that can't work".

**Steps.** The script beside this. Shown on 3 relays, and on 5 with 2 outbound-only. CONTROL=1 spares four lots, and heal exits 0.

**Cause.** The tester guessed that a holder whose lots are all withdrawn counts as silent. A trace showed that all answer. The verdict was `Unknown` because the record nodes were in their first minute, when a roster may lack relays, and the script's 45 s ended within it. So the wait was right and would have ended, but `stock.unlessSilent` gave one reason for all three causes of that verdict.

**Fix.** It names the cause: silent relays, record nodes that may not know all relays, or damaged parts that may yet be mended. The script demanded an exit within that minute, which would be a guess. It now fails if relays are blamed, or if `heal` has not ended with 0 or 1 after the minute.

**Last release.** It has it too (run).

