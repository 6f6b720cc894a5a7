# Another connection beside a download

On 20 Mbit/s, one other TCP connection should get 2 Mbit/s while baton keeps 10, and a transfer that is alone should lose nothing. **No design did both, so none was kept.**

```sh
batonlab far --size 270MB --link 20Mbit --rtt 80ms --congestion cubic --neighbour
go test ./internal/engine/sched -run - -bench Lasting/pull -benchtime 2x
```

The neighbour's rates are of real processes, one run each on a busy machine. The cost is modelled, in a download's second minute.

| Design | The neighbour's Mbit/s: CUBIC at 80 ms; BBR at 80 ms; CUBIC at 20 ms | Share of the link alone |
|---|---|---|
| b613c1b's rules | 1.2; 1.2; 0.3 | 99.5% |
| Go down to six flows after 15 s with a standing queue | 1.7; 1.4; 0.8 | 99.4% |
| One window for all flows, steered to a queue of 25 ms, and never under 70% of the best rate (commit e6020f2) | 2.9; not run; not run | 98.2 to 99.0% |
| That window for 12 s in each 72, kept while the room is taken (commit c34e9b3) | 1.2; 1.2; 1.1 | 98.9% |

- I expected fewer flows to be enough. But eight modelled BBR flows still overflow a queue of 50 ms, and holders send 1.15 packets for each that crosses.
- The window ends those drops (1.01 to 1.03), which would also spare the relays' uplink. But a span is 16 KiB, an eighth of that queue, and spans from near and far holders arrive unevenly. So the link runs dry now and then.
- A longer route looks like a neighbour's queue. The last design told them apart with a pause, which drains only a true queue.
- Its tries were too short for a modelled neighbour to grow, which got 0.7 Mbit/s. Among busy holders it also took 3.6% of the first 20 s.

## Fewer flows only while somebody takes the room

A fixed number of seven flows meets the goal. These are single real runs of 200 MB with `--copies 2`, on a busy machine. Cells are the neighbour's Mbit/s beside a send and a receive.

| Design | CUBIC at 20 ms | CUBIC at 80 ms | BBR at 80 ms |
|---|---|---|---|
| The usual rules | 1.6, 0.8 | 1.7, 1.2 | 2.1, 1.9 |
| Always seven flows | 2.3, 2.3 | 2.8, 2.7 | 5.5, 8.5 |
| Seven while the queue stands and the rate is 3.5% under its best (commit 47e3e23); 330 MB | 2.0, 1.8 | 1.9, 1.9 | 0.7, 1.6 |
| The same with 750 MB | 2.1, 0.3 | 2.0, 2.1 | not run |

A floor of seven cost a modelled transfer that was alone up to 1.1% among quiet holders, 9% among busy ones and 28% among slow ones.
The second design cost at most 0.25% from its second to its tenth minute. But it must try once in each transfer, since the neighbour may have come first.
A change of route during that try cost a lossy link 9 s. It also did little with BBR, which most relays use, so it was taken back.

Its first build saw a neighbour everywhere. Bytes that wait behind the opening's lost packets arrive together, so the best rate was 4 to 12% over the link's.

## The worst figures had another cause

The 0.3 above came with half as much CPU again. A trace of a like run showed 80 flows on 20 Mbit/s, and pongs that all seemed to meet no queue, from the moment of the first [trial](flows-follow-need.md#telling-a-longer-route-from-a-queue).
A trial can gain 5% by chance, or from the neighbour. It then takes the link's full queue for a longer route, and the flows that follow keep the queue at its limit, so no pong ever corrects that.

The scheduler now takes such a route back once it asks for as many flows as the link's rate allows. That was **kept**.
Beside sends of 260 MB with BBR, a neighbour got 1.2, 1.4 and 1.6 Mbit/s, against 0.4 and 0.6, and the sender took a fifth less CPU. Both builds also had the second design above.
By itself, in the model, it brings such a download from 42 flows to under 20. True changes of route cost no more than before.

The next thing to try is the kernel's receive window, which works in single packets and needs no shorter spans. The model lacks it, and each system sets it differently.
