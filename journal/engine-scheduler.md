# One scheduler for uploads, copies and downloads

## The problem

Three engines had five rate controllers between them, and each had its own idea of "slow". At 2 Mbit/s a
download kept 6 MB of the 135 that it fetched. A transfer of 20 s has about 3 s of slack at p99, and the record's
round trips take half. So the opening and the tail decide, and the middle must lose under 2%.

## The model

- A **piece** is missing bytes and unasked bytes. A **span** is a range under way on a **flow**.
- A flow's **window** is what it moves in three unloaded round trips and 200 ms. TCP does the rest.
- A flow needs a **place** to be given work. The number of places is the one thing that is searched for.
- Work is **late** if its predicted end passes the transfer's by more than a fresh attempt takes. A late span is not
  cancelled. Its bytes become unasked again, and whichever copy arrives first is kept. So there is no state
  for "duplicated", and a lost connection, a refusal and lateness all take the same path.

## Method

Unless a line says otherwise, figures come from the seeded host with a plain user and plain relays (the rig in
`internal/engine/sched/rig_test.go`). They are **seconds over the link's own time**, from the first dial to the last byte, for
packages of 20 s: the median and the worst of 6 to 18 seeds. *Mixed* is 300 unequal relays in three regions, of which nine
die, freeze or slow down and six are half hidden. *Far* is 200 ms. *Lossy* is far, 2 GB and 2% loss. Far, 0.6 s is the floor.

## How many flows

| Rule | Mixed, 50 Mbit/s, BBR | Mixed, 200, BBR | Far, 200, CUBIC | Lossy, CUBIC |
|---|---|---|---|---|
| One for each 40 kB/s of the link's rate | 5.8, 6.7 | 6.4, 9.0 | 4.0, 4.4 | 6.3, 9.2 |
| One for each 100 kB/s | 1.6, 1.9 | 1.3, 1.6 | 1.8, 2.0 | not run: a flow carries 55 kB/s there |
| One for each 250 kB/s | 2.0, 4.5 | 1.1, 1.8 | 3.6, 5.2 | |
| **Between those, as the link's queue says** | 1.5, 14.6 | 1.1, 8.2 | 2.0, 2.5 | 4.2, 5.0 |
| The same, with the tail mended (below) | 0.9, 1.2 | 1.0, 1.3 | 1.8, 2.8 | 2.9, 3.9 |

I hoped that one ratio would do, since the old fetcher had found that twice too much costs little. It does not hold for
flows. With 400 BBR flows on a clean link, relays sent 1.4 bytes for each that arrived, and flows sat in timeouts. No
measure of a flow tells the two cases apart: a full link shared by 450 flows gives each what loss would. The queue
does. Two connections without bulk are pinged; a pong that met no queue adds 12% to the places, and any other takes 0.5%.

| Tried | Result |
|---|---|
| Taking 1% or 3% for a pong that queued | The link idles between bursts: 60 s at 20 Mbit/s lost 2.8 and 5.2 s. |
| At least one flow for each 500, 250, 150 kB/s | The same case lost 2.8, 2.4 and 1.7 s. It is 200 kB/s, since fewer flows cost less CPU. |
| Too many places: refill no flow until enough have ended | All flows ran dry together, and the slowest were left. Now single flows give up their place. |
| Windows of 2 or 1.5 round trips, to spare the queue | Far at 200 Mbit/s went from 1.6 s to 1.9 and 2.9. Relays sent 1.33 and 1.27 bytes for each, against 1.33. |
| Places for a relay's pulls from its declared uplink | No change in the workload's medians. Removed. |

**Not solved:** under BBR, relays still send 1.2 to 1.3 bytes for each that a fast recipient keeps (1.06 with CUBIC). The rest is
dropped at the recipient's queue. It costs the recipient nothing, and the relays a fifth of their uplink.

## The opening

Nothing is known of the link, so the package's size stands in for it: one flow for each 3 MiB, up to 192.

| Tried | Result |
|---|---|
| One flow for each 1 MiB | 50 Mbit/s lost 1.5 s against 0.9. With 6 MiB, no clear change. |
| 160 flows at 2 Mbit/s (by mistake) | 11 s lost. So a huge package on a slow link loses some seconds, of hours. |
| Ending the opening after 1 s | With six relays the first rate was 4 Mbit/s, and places fell from 198 to 20: 3.6 s lost. After 3 s: 2.1. |
| One flow to a peer until its round trip is known | Few relays cost two more round trips. A handshake that has not ended says that the peer is far, so more are dialled meanwhile: 2.8 s to 1.9. |
| Up to 1.5 MB: all at once, 32 KiB a flow | 1 MB on real processes went from 11.4 round trips to 9.4 and 10.4. A reader gets nothing of a TLS record before all of it, so nothing is asked behind a short listing. |

## The tail

| Tried | Result |
|---|---|
| Give a peer no range that another would move sooner | Up to 14 s lost. The other peer's rate had been measured on a full link, so one flow was left with a whole lot. Now a lot is not late before its own unasked bytes would end, and the cost of a fresh attempt uses the share that the link has free. |
| No second flow to a slow peer | BBR flows that had lost many packets stayed at 13 kB/s on an empty link. A late flow now gives way to a new one. |
| Late against the end of its own stripe | 1.2% wasted at each stripe's end, for nothing. |
| A margin on a fresh attempt of 0, 150, 400 ms | Worst waste at 200 Mbit/s 1.9, 1.4, 1.0%, and no later. It is 400. |
| Equal flows for each lot | Lots drifted apart, and the last few could not fill the link. Flows now follow what a lot has left. |
| Moving flows between lots at every review | Flows overlapped as they drained: up to 7 s lost at 2 Mbit/s. They now move only between pieces. |
| Extra flows, beyond the places, for a lot that lags | The sum of 14 cases went from 16.9 to 17.5 s. Removed. |

A pushed piece goes whole to one peer, so starting it again loses its bytes.

| Tried | Far, 200 Mbit/s, BBR | |
|---|---|---|
| Start again whenever a flow is late | 4.5, 5.1 | A piece was dropped for its last 28 kB. |
| Resend the late range to the same peer first | 2.6, 3.0 | |
| Always try another flow before another peer | 2.4, 2.9 | CUBIC went from 2.1 to 3.3: warm flows were retired for cold ones. |
| Start again at once while waste is low | 1.9, 3.4 | One seed lost 26 s: a piece went back and forth, as each new peer looked better than it was. |
| **Each attempt gets more time than the last** | 1.9, 2.4 | |

The budget for waste was first spent on guesses, and a holder that then froze cost 32 s. So 1.5% may go on predictions and 3.75% on
work that is overdue, and half of each is saved for the end. A race first counted at its full length. With two holders that sent
a byte a second, that blocked all hedging for ever. It now counts at what it can still move.

`EndOf` tells the download that a lot's holders are all too slow. At first it took the rates of the last second at their word, and
a flow in a timeout set off a rebuild from parity: 4 to 9% wasted, and 7.6% on real machines. It now watches a lot for a while.

## Signs of life

A quiet peer is pinged, then dialled, and only then down. A pong can wait behind bulk, but a handshake needs only a live process.

The first rule allowed for the bytes that were owed. With `--limit 20kB`, receipts and the certificate filled the link while nothing
was owed, every holder was taken for down, and a send made 55,000 connections and never ended. Counting those bytes too would need
every caller's help. Instead, silence counts an eighth while nothing that was asked later has been answered, or while many peers
are silent at once.

## Tunnels

A proxy that cuts each connection after 60 kB takes all that is in flight. Keeping the acknowledged bytes brought a 100 MB send from
1.8 GB to 295 MB. After six such cuts, flows now end before they would be cut: 116 MB.

## Real TCP

`batonlab far`, 12 relays, one run each on a machine with a load average over 60. Stretch of the whole command:

| | Send | Receive |
|---|---|---|
| 500 MB, 200 Mbit/s, 200 ms | 1.248 | 1.136 |
| with 2% loss, BBR | 1.278 | 1.171 |
| with 2% loss, CUBIC | 1.360 | 1.198 |
| 50 MB, 20 Mbit/s, three sites, 30 relays | 1.213 | 1.041 |
| 20 MB, 2 Mbit/s, a queue of 250 ms, CUBIC, 30 relays | 1.234 | 1.053 |

These were the first runs of rules that had been tuned only on the model.

With all three machines, on four seeds of the small workload, recipients had a p99 of 1.122 (20 s) and 1.039 (60 s or more), and moved
2.6% beyond their packages at p99. In the traces of seven senders the link was full from the first second to the last row, and 0.5 to 1.8%
was sent twice. What they lost came after that, in replacing holders.

**A lossy send can't reach 87% of its link.** Parity leaves 91.4%. Packets that are lost beyond the link cross it twice, which leaves
89.6%. Of 2 GB, 87% then allows 2.7 s for admission, the opening, the tail and the certificate. It reaches 84 to 85%.

## The rules in detail

As they stood at commit 324d351. The manual has the outline, and the code has the present numbers.

| | Rule |
|---|---|
| Ranges | A fetched piece may come from several holders. A sent one goes to one holder, over one connection or several. Bytes that have arrived are kept when a connection ends. |
| Window | A connection is asked for what it moves in three round trips and a little. TCP does the congestion control. |
| Connections | A transfer opens with a number that suits its size. More are used while pings meet no queue on the link, and fewer while they do. They stay within the limit on open files. |
| Order | More urgent lots go first. Lots of equal urgency get connections in proportion to what they have left, so that they end together; far ones that are pulled end a little earlier. |
| Lateness | A range is asked for again if its predicted end passes the transfer's by more than a fresh attempt takes. The first copy to arrive counts. While the link is full, no want is raced on a guess. Bytes moved twice stay within a small share of the transfer. |
| Floods | A peer is down for a while if it sends pieces that nobody asked for, or if its other frames take over a sixteenth of the link beyond its answers and 1 MiB. |
| Signs of life | A quiet peer is pinged, then dialled. It is down if neither is answered, which takes about 4 s on a fast link and longer behind a full queue. A busy relay answers, so it is waited for. |
| Stalls | A peer that answers pings but gives almost nothing for 30 s is rested. |
| Proxies | If connections keep being cut after about the same number of bytes, each is ended before that. |
