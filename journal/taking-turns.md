# Record nodes serve their callers in turn

## The problem

Record nodes that got too little CPU worked on all callers at once. A query takes a handshake and several calls, so each got a part of its work done and then gave up.
[The bug's page](bugs/queries-give-up.md#starved-record-nodes) has how we knew. It also names why no fix was built then: a node can't tell when a query is over, and idle callers must not keep others out.

## The choice

A caller waits for a turn to **begin** a handshake or a call. A turn ends after a millisecond and one `runtime.Gosched`, which is when the goroutines that were ready have run. A call that ends sooner ends its turn too.
So the more work is in progress, the slower new work begins. The node need not know when a query is over, and a caller that stalls holds a turn for a millisecond.

Handshakes and calls have separate lines. Calls pass their turns on as they end, so their line is much the quicker, and callers who have been greeted finish first. Neither line can starve the other.

These options lost by reasoning, and were not built:

- **A fixed limit on calls or connections in progress.** Calls wait for disks and for other record nodes, and callers wait for long links. A limit that suits a sixtieth of a core would throttle a healthy node, and a few idle callers could fill it.
- **Newest first.** A query needs four of five nodes, which must then choose the same callers. The order of arrival is the same at all of them.
- **A record node says in its hello that it is one.** Anyone could say so, and take half of the turns. The node instead favours the addresses from which its peers have proved their keys.

## Measurements

Five record nodes share one core with 60 busy programs. One user runs `status --node` again and again for 11 s, and then 150 run it at once. In the last column the 150 start within 11 s, and each keeps asking for 22 s.
Each cell is one run on a shared machine, so the first column shows that run's speed. Each row adds to the one above.

| Change | One user's answers | Of 150 at once | Of 150 who keep asking |
|---|---|---|---|
| None (b613c1b) | 35 | 0 or 1 | |
| Lines with a turn for each of the machine's 32 cores | 41 | 0 | |
| One turn at a time, and "busy" after 4 s | 32 | 29 | |
| One turn, which doubles every 20 ms while turns end on time | 28 | 34 | |
| Clients open no second connection to a silent node | 36 | 43 | 92 |
| "Busy" after 8 s | 33 | **54** | **112** |
| Those nodes with the clients of b613c1b | 34 | 46 | |
| The same with "busy" after 4 s | 29 | 25 | |

- **A turn for each core was a wrong guess.** A starved process has all of the machine's cores in name. One turn at a time would cap a healthy node at 1,000 handshakes a second, so the line widens while its turns end on time.
- **An earlier "busy" served fewer.** Those who are turned away come back at once, in a different order at each node, and each return costs the node a connection. At 8 s a user still learns the cause before the query's 11 s are over.
- **Clients doubled the handshakes.** After 2 s of silence a client looked for a later epoch, on a new connection to every record node. It now asks only relays, and the addresses at which its own call has failed.

## Limits

A node that is short of CPU still can't answer everybody. The rest get exit code 75, and are told that the record nodes are busy. Released clients retry as well, but call it a failed handshake.
Turns are shared by address before any key is proved, so someone with many IPv6 networks gets a turn for each.
