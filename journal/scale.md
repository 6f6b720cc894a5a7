# What broke on 10, 100 and 1,000 machines

The figures are in [docs/scale.md](../docs/scale.md). Each size ran once, on a later commit than the
one before, so no comparison here changes only one thing.

## 10 machines: the sender blamed relays for its own full link

The sender at 250 ms called three of six healthy, nearly idle relays down or late. It sent 1.26 times
its package, and the three deliveries took 5.1 times their size on disk, where 3.3 is due. Its pieces
filled its link, and its small calls timed out behind them. Packets of 60,000 bytes probably made it
worse: 66 flows of four packets each are several times what that path holds.

The sender now bears silence while its pieces move (3cff87e), and spares have a budget. On 100 machines,
with 9,000-byte packets and before that change, sends were 1.10 to 1.14 times their size, and no relay was
called down before the faults began. So the packet size may have been most of it.

## 100 machines: admission waited for repair that was not running

Nothing was lost, and 40 recipients of 20 GB kept their links full through every fault. Even those in
the site that was cut off stayed at 1.07 or better.

After 4 of 43 relays were destroyed, a send was refused for about 80 s: "369 of 1540 lots are short of
copies". Next to no mend was running. Those lots were sitting out the two minutes that a rebooting holder
gets, so the refusal protected nothing. They no longer count in the backlog (d7b7fad). On 1,000 machines
all 300 offers were admitted, but most came before the faults.

No metric counted a relay's requests, so I added `baton_relay_requests_total`.

## 1,000 machines: a quarter of the sends never ended

Starting 600 relays and joining 394 users worked at the first try. The uploads then brought a fault
that the smaller runs did not have. The test network's tunnels gave way on about 40 relays, which could
reach some peers and not others, and stayed on the roster.

74 sends stopped with nothing queued and nothing in flight. All their logs end in one cycle: a relay
lags, its lots get spares, and a spare is dropped because it "takes lots and does not sign for them".
The one that I read closely never logged "lot stands still", the rule that exists for this case.

Two rules raced. A lot is served directly once nothing in it has moved for 10 s and four round trips.
But a lot with five holders swapped an idle one after 10 s flat, and the newcomer copied what rows it
could get, which counted as movement. A row that only a half-reachable holder had was never sent again.
The tests had holders that pass nothing on, but none that met this case.

A spare is now swapped only after the lot has been found stalled (b477a05).
`TestReplacingSparesDoesNotHideAStalledLot` goes through 25 holders without the change, and passes with it.
There was no time for a second run, so I don't know that this was the only cause.

The sends that did finish were slow too: a median of 135 s over their bytes' time. The 75 senders at
200 Mbit/s logged over 15,000 "lags" and "silent" verdicts. Each spare opens more connections, so the
sender's hedging may have fed the overload. A send of 100 MB is spread over about 210 relays, and so meets
nearly every bad one; fewer holders for small packages is what I would try next.

Recipients, who ask another holder when one is late, did far better on the same network, though most
of them ran after the worst was over. The 826 receives that ran all ended with the right bytes, with 6%
of the relays and a record node gone.

## My own mistakes

- I started the load in groups, and that took minutes. Most senders began late and in two bursts, not
  spread over three minutes as planned, which made the peak sharper.
- The load gives a user one transfer at a time, so each hung send also blocked that user's receives.
  My logging wrapper around `send` did not end at the load's deadline, so those sends are missing from
  the history. Together that made 513 of the checker's violations, and left 230 receipts untested.
- The metrics file was too large for the last fetch, and I gave the machines back without reading the
  fetch's result. Only the few readings that I had taken by hand are left, and none of the new counter.
