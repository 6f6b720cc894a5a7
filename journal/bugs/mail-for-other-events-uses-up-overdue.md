# A run with other `--mail-events` uses up a mail's events
- Rows: none (found after bb3da490)
- Scripts: mail-for-other-events-uses-up-overdue
- Tests: none
- State: open
- Cost: none

A model found it as a tester, and this is its note.

**Harm:** other (an alarm is lost for good). Plain use. **Promise:** U14, U29, ML3: a run without some hook does not use up that hook's events.

**Steps.** Two cron jobs run `watch --sent --once --mail desk@...`: an hourly one with `--mail-events delivered`, and a daily one with `--mail-events overdue`. Both always exit 0, and `overdue` is never mailed. With two addresses it is.

**Cause.** `home/notify/absent.go`, `mailer.target`, is only the addresses. `mail.go`, `compose`, gives no subject for a filtered event, and `mailer.Tell` counts that as taken.
From reading, `--overdue` is shared likewise (`account/overdue.go`, one history): a hook with `--overdue 7d` gets the event of another's `--overdue 1d`, and none of its own.

**Rule.** The filter is part of a mail's target.
