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

The next thing to try is the kernel's receive window, which works in single packets and needs no shorter spans. The model lacks it, and each system sets it differently.
