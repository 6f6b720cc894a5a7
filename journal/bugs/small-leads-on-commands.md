# Leads on the commands that break no promise
- Rows: none (leads)
- Scripts: none
- Tests: none
- State: no bug
- Cost: none

Models gave these leads. Another ran each once on the real programs, and all four repeat. Nothing was changed.

| It shows as | Why it stays |
|---|---|
| A send to a group that has grown makes a new delivery, and does not say that it is not for someone whom `add` gave the first | It is a send to other people, which the guide does not call a rerun. The first delivery is not cancelled, and that person received it. If that one is a stopped upload, it stays one until it lapses |
| A download that commit da7122e began and this version ends counts as two homes | The release came 30 s late, with timers of a sixtieth. A release may be late, and the earlier program's progress can't be told from another home's |
| In Go, `Resume` of a finished send reports it, though a relative `Exclude` such as `../work/x` means other files from the caller's new working folder | The options are the same, and the delivery holds what its first try was asked for. With the working folder in the hash, a caller that restarts elsewhere would be refused once its source has changed or gone |
| `contact import` names `Cat (grade) <id>` "Cat (grade" | The id is right, and the command shows the name. With another rule, a list that was imported before would give each such person a second name |
