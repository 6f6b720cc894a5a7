# Finding holders: keepers, announcements and lookups

## The problem

A recipient must learn who holds up to 33,000 lots, days after the sender left and when most first
holders are gone. The design gave the outline: 8 keepers by rendezvous hashing, and one cumulative
record per relay and delivery. Three things were open: how a keeper knows that it has heard enough,
how anyone finds a dead keeper while the roster is frozen, and how long a lookup waits.

The options below were weighed by arithmetic. Only the chosen ones were built, so the others have no
measurements.

## When has a keeper filled up?

A keeper that has heard from half of the holders sees gaps everywhere. If it answered lookups, it
would mislead recipients; if it ordered repair, it would copy half of the delivery.

| Option | Why not alone |
|---|---|
| Wait a fixed time | 36 s at the default timers: too slow right after a handoff, and too short when holders don't know that the keeper exists |
| Ask the record nodes for the certificate | it names the first holders, who are gone after a day, and repair must work without record nodes |
| Ask every relay | always right, but 8 keepers times 2,000 relays is 16,000 calls for every upload |
| Copy from a fellow keeper | the fellow may lie by leaving records out |

We use the cheapest evidence that suffices. The useful observation was that a keeper who knows k
holders of every lot needs nothing else: whatever it has missed, it answers usefully and orders
nothing. That covers a healthy delivery within one round trip to the fellows. The fixed wait covers
the rest. Asking every relay is kept for the one case in which holders can't know of the keeper: no
fellow answers and the roster is frozen. On real processes, with all 8 keepers and all record nodes
killed at once, that path had every lot back at 3 copies in 13.5 s at time scale 60, on a machine
with a load average of 100.

## Dead keepers with a frozen roster

Holders could ping their keepers, but that is 8 pings for each of 600,000 records. The keeper probes
the holder anyway, so the absence of probes is the signal. The catch is that a holder can't know how
often to expect one: a round takes a minute on 32 holders and an hour on 2,000. So the reply to an
announcement states the period. After about three missed probes the holder announces again, which
refills a restarted keeper and fails on a dead one. A lying keeper can state a long period, so it is
capped by the hourly announcement.

A keeper that was given up stays in the holder's list beside its stand-in. The alternative, a ban that
expires, would drop the stand-in each time that the ban ran out, and start its filling up anew.

## How long a lookup waits

Waiting for 3 answers stalls on a frozen keeper; taking the first lets one liar decide. A lookup ends
at 3 answers if every lot has a holder. With fewer, it gives the others as long again as it has taken
plus 50 ms, which fits loopback and a 500 ms link alike without a setting. While a lot has no holder it
asks further keepers and waits 2 s more.

A refusal from a keeper is only quoted in the error, never wrapped. Otherwise one keeper's "unknown"
or unproved "released" would pick the recipient's exit code.

Records from another boot than the roster's are kept as last hints, not dropped. We first meant to
drop them, but with a frozen roster it is the roster that is out of date, and every piece is checked
anyway. They never make a lot count as found.

## Announcing a backlog

With 2,500 deliveries on one relay, 20,008 records reached 8 keepers each in 168 requests, at most 4 at
a time. A delivery added meanwhile had reached its last keeper after 1,354 records
(`TestABacklogIsBatchedAndYieldsToNews`). One rule does this: the latest change goes first. There is
no separate queue for new deliveries.

A first announcement also waits for half the debounce. The sender's own publication fills the keepers,
so sending at once would only put 8 TLS handshakes for each holder beside a small handoff.

## The rules in detail

As they stood at commit 324d351. The manual has the outline, and the code has the present numbers.

### Announcing

A relay signs one cumulative record for each delivery: its boot id, a sequence number and the set of
its lots. It sends that record, with its placement, to a keeper:

- 1 to 2 s after it changes, and at most once in 2 s;
- when the keeper is new, or the roster or a reply shows that it has restarted;
- when the keeper has missed about three of the probes that it promised, which is how a dead or
  restarted keeper is found without the roster;
- hourly.

Records are batched by keeper, up to 128 a request, the latest change first. A relay has at most 4
requests in flight, and retries with jitter and a growing pause. A new delivery does not wait out that
pause. After two failures in a row the relay also announces to the next in rank. If a keeper answers
again while most are given up, the relay's own link was probably at fault, and it returns to them all.

Only a record from a relay's current start counts. The keeper learns the boot id from the relay
itself, in an announcement or in the answer to a probe with a fresh nonce. A record passed on by the
sender or another keeper is taken only if its boot id is the roster's.

### Filling up and looking up

A keeper that is new to a delivery answers no lookup and orders nothing until one of these holds:

| It has filled up when | Typical case |
|---|---|
| the sender publishes its roll call | the handoff, for the first three keepers |
| it knows k holders of every lot | a new keeper copies a fellow's records, or holders announce |
| holders have had 36 s to announce | an upload under way, or lots that are short |
| it has asked every relay, after those 36 s | the roster is frozen and the fellows leave a lot short |

It drops a delivery on a release signed by a quorum of record nodes, or when neither a holder nor a record node
has spoken of it for 10 minutes and four rounds of probes. Every 2.5 minutes each record node reminds the first two keepers of each
delivery that is in custody, so one with no holder left is still reported.

A lookup asks 3 keepers and merges their records, keeping the newest of each relay. It asks further
keepers, down to rank 24, for each that fails, after 0.7 s of silence, and while some lot has no
holder. Once every lot has one, slower keepers get only as long again as the lookup has taken.
Records are signed by their holders and addresses come from the roster, so a keeper can withhold a
holder but not invent one. If no keeper helps, the certificate's roll call and then every relay on
the roster are the fallbacks. Only the sender, its recipients and relays may look up.
