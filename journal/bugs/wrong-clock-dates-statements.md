# A wrong clock dated what others judge
- Rows: new
- Scripts: fast-clock-at-send-silences-overdue, fast-clock-hides-a-deputys-removal, fast-clock-empties-log-since, slow-clock-shortens-an-invite, wrong-clock-passes-the-former-deputy-guard
- Tests: TestAWrongClockDatesNothingThatOthersJudge
- State: mended
- Cost: one round trip for a cancel, for each delivery in `deputy add`, and for a small correction; none for a first send

Found by a model that gave one process a wrong date. It showed in five ways:

- A fast clock at the send silenced `overdue` for as long as it was fast.
- It hid a deputy's removal from the log.
- It made a correction seem begun after a deputy's removal, so her recipient got the next version.
- With a fast clock, `log --since 12h` left out what had just happened.
- A slow clock at `network invite` gave an invite that had already expired.

In each, a date from the user's computer was compared with one from the record nodes. Earlier fixes had taken the nodes' time case by case: after the handoff, for a link that lapses, for a later version. Those conditions are gone. Namings, revocations, appointments, cancellations, certificates, invites and `--since` all take the nodes' time. A send reads it with its roster, so that costs no call. The Go test looks at every line of the log, and so found the certificate, whose date the mark on a replaced version copies.

A first version's offer keeps the computer's date. It is signed before any answer has come, so the nodes' time would cost every small send a round trip, and no decision rests on it. An operator's machine that is offline still has only its own clock, and dates that are already on record stay.
