# One source for each verdict

## The problem

At commit 2609d00 each view worked out its own words, and tests as a user found them false with default settings.

- A sender whose firewall passed only the record nodes was told `lost` and "No relay holds any of the lots". A rerun then made a second delivery.
- A stranger signed for a misdirected link and was revoked. The CSV said `North,complete`, the report "Delivered. 1 of 1", and five houses ended as "6 of 6".
- Two members of a team signed, and the CSV named one.
- A short outage spent the only `lost` event. Nothing told of the recovery, or of a real loss later.
- A recipient whose clock was an hour slow was "stalled" throughout, and a sender's date ordered the inbox.

## Where the words are made

| Word | Function | Shown by |
|---|---|---|
| safe, short, endangered, lost, unknown | `custody.Judge`, or `custody.Verdict` for a caller with its own counts | `custody`; the custody field of `status`, `sent` and `inbox`; the events and warnings of `status --wait`; `Client.Custody` and `Client.Judge`; a repeated `send`; the page's badges, its "Is it safe?", its picture and its rows of sends; the keepers' counts for operators |
| how a recipient stands | `account.standingOf`, and `teamLine` over it | `status`, `verify`, `inbox`, and the status that an edit prints; the report's table; the CSV; events about a recipient; `watch`; the page's recipients; `Recipient.Standing` |
| "n of m" | `Status.Signed` | `sent`, `report`, the report's headline, the progress of `status --wait`, the page's list and facts |
| how a delivery stands | `Status.standing`, over `Record.Arrived` | `status`, `verify`, `proof`, `sent`, `inbox`; the report's headline; the CSV; the end of `status --wait` and its last event; the page's badges and rows; `Status.Standing` |

The page's scripts compute none of these: they map a word to a badge. `internal/e2e/views` compares the commands, files, events and Go package through a revoke,
a reissued link, teams, cancels, a firewall, an outage and a restarted wait. `internal/e2e/page/rows_test.go` does the revoke and the cancels in a browser. Repeated sends are tested with the sender.

## What makes a delivery lost

A copy counts only if its holder shows it. It is gone only if its holder answers without it, or a settled roster lacks that holder. The hard case is a silent relay
that nobody names as a holder, since repair may have moved lots to it.

| Option | Why not |
|---|---|
| Any silent relay makes it `unknown` | Of 2,000 relays that leave at 5% an hour and stay listed for a minute, about 1.7 are silent at any time. `lost` would seldom be said |
| Believe the keepers that nobody else holds it | Keepers that restart empty say just that, while the true holders are paused. One liar says it too |
| **A silent relay may hold what it is said to, and any lot for which it ranks among the first 16** | Chosen. It needs nobody's word |

Among 2,000 relays, five silent ones put about 4% of the lots in doubt, which can't hide a lost stripe. Among 16 or fewer, any silent relay does, until the roster drops it.
The limits: a relay that checks in and never answers keeps a small network's lost delivery at `unknown`, and a stray copy on a silent relay that nobody names is overlooked.
`short` and `endangered` still count only answers, so a firewall that passes some holders understates the copies. `custody` says how many holders were silent.

The first version took any fresh roster for evidence. A test's log, "most relays fell silent at once", led to the record nodes' own flag for a view that may lack relays.
Just after they restart, a new home would have got an empty roster and `lost`. An unsettled roster now gives `unknown`.

That version also broke its one caller outside the views: a repeated send took every verdict but `lost` for good. A new value in an enumeration needs a look at each comparison.

## A revoked signer

The record can't drop the receipt, and does not show whether it came before the revocation. Changing `state` in JSON would have been the simplest for scripts,
but `complete` with `revoked` is released, and the checker relies on `complete` being final. So JSON has both `state` and `standing`, and all that people read shows the standing.
The price is that an old script which reads only `state` is still misled; the changelog says what to read.

A CSV column for the time of such a receipt was tried and dropped, since a released test pins the row's end, as a script may. The row's `percent` and `key_collected` show what was taken.

## Events for verdicts

The n-th change has n in its id, so a later run finds the last verdict that was told by walking the ids. No second file can disagree with the outbox.

Telling every change at once would be noise: among 384 holders one leaves every three minutes, and each real loss is `unknown` first. So `unknown`, and `short` after `safe`,
must last ten minutes. Three minutes was tried, and an existing test failed with "endangered unknown lost": when most relays fall silent, the record nodes keep them listed for just that long.

## Clocks

| Option for "stalled" | Why not |
|---|---|
| The record nodes stamp each progress statement | A change of format, and 20 more rounds of stamps for each recipient |
| The viewer notes when it first saw a statement | A first look can't tell |
| **Both ends use the record nodes' time** | Chosen. The roster's reply already carries it, and a reading older than a minute is renewed |

A recipient one release behind still dates by its own clock. Lists and folders go by the stamped handoff; the sender's date only breaks ties within a second, and places what is not handed off.
