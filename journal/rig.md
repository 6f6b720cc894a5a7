# One rig for real processes

## The problem

Five programs timed real deliveries: `bench`, `crowd`, `peak`, `far` and `play`. Each had its own users, sources, timeouts and check of the
downloads, and only the fault runs wrote a history. So the runs that gave the stretch figures checked bytes and nothing else, and the first runs on
1,000 machines were set up by scripts that were never in the repository. `play` could share its hosts among machines, but not among 1,000:
each held a connection to every other, read every invite, and ended the run if one left.

## The design

A **plan** is a workload and the few things that only real processes have, such as packet sizes and flags. `rig.Play` plays any plan.

| Job | Package | Before |
|---|---|---|
| Start a network | `hosted`: the operators' commands, or `baton dev up` where there is no root | `hosted` twice over, and `dev up` twice |
| Shape links | `links` | a tunnel in `far`, and `tc` in `peak` |
| Run a command and note it | `client`, also for the fault runs | five ways |
| Judge | `checker` | four comparisons of trees, and the checker |

`bench` and `far` are now functions that return a plan, and print as they did. `peak`, `crowd` and the load's scripts are gone.
The checker judges builds of format 1 too. They show recipients to each other, so only a sole recipient is asked for its `status`.

**It did not get smaller.** The packages that were merged had 3,083 lines and their commands 785; they now have 3,130 and 606. About 700 of those lines are new work for many
machines. I had hoped to lose thousands, but these stay apart:

| Apart | Why |
|---|---|
| The fault runs' schedule and firewall | A fault aims at what a node is doing at that moment, so it is not data. Liars need all nodes on one loopback. Other links would change the timing of every seed. |
| `books` | Its 18,000 relays are played, and have no process. |
| The tunnel between machines | A half-reachable relay needs a rule for each pair of hosts, and hosts on one machine share an address outside it. |

## Links on machines of one core

| Design | For | Against |
|---|---|---|
| The lab's tunnel | exact delays, on any machine | On one core it took 26% near the peak of `fleet-1`, which asks for 43 Mbit/s, and all of baton's processes together 46%. |
| baton on the bare machine, all shaping outside | nothing in between | One host a machine, so no rehearsal on a few. One setting outside for each rate, and no say in the queues. |
| **A namespace a host, the rate in the kernel, the delay outside** | chosen | Each machine translates addresses while the run lasts. |

Only the first and the last were built. The rate is set on a router between the host and the machine, since a queue in the host's own namespace holds its sockets back and drops
nothing. It is set so that the payload is the workload's at any packet size; else packets of 9,000 bytes would take 3% off every stretch.
An outbound-only relay is a host with no port forwarded. A destroyed one loses its process and all its packets.

The first machine keeps a board of invites, ids, handoffs and results, which carries no commands. A machine that is silent for 90 s is lost, and every
wait for it ends. Of 1,000 some will be, and a second try costs as much as the first.

## The workload for 1,000 machines

[Earlier runs](scale.md) filled a core at 200 Mbit/s, so no link here is over 100. At that rate 20 GB need 28 minutes each way, and the 40 recipients alone would take
9 minutes of all the reachable relays' uplink. Fifteen minutes hold 5 GB. The large delivery has 3 GB, which ends with the five-minute transfers, after 11 minutes.
Each class has 100 sends. At 300 s all 300 deliveries are live, with about 150 sends and 90 receives under way, which ask for 60% of the reachable relays' uplink.

**The seeded host expects every stretch goal to be missed.** Seed 1 at cb58982 took 45 minutes of a busy core. No promise was broken and no transfer failed.

| p99 | 20 s | 1 to 5 minutes | Over 5 minutes |
|---|---|---|---|
| Senders | 2.90 | 1.30 | 1.16 |
| Recipients | 1.78 | 1.70 | 1.20 |

The worst short sends are at 100 Mbit/s, faster than any relay, and two of the three lose most of their time after the last byte. The worst receives idle during the peak.
I did not change the workload after seeing this.

## Rehearsals

All are single runs on four cores of a machine that was busy with other work, with namespaces for machines. Those on their own network had no delays.
They show that the rig works, and are no figures of baton's.

| Workload | Machines | Worst send, receive | Plain TCP, worst | Uplink at the peak | Violations |
|---|---|---|---|---|---|
| `fleet-1` | 1, held to one core | 1.35, 1.13 | 1.04 | 65% | 0 |
| `fleet-1` | 2, by tunnel | 3.24, 1.21 | 1.06 | 56% | 0 |
| `fleet-1` | 3, own network | 1.22, 1.17 | 1.03 | 66% | 0 |
| `fleet-10` | 10, own network | 1.20, 1.05 | 1.04 | 69% | 0 |

The seeded host gives 2.93 and 1.08 for `fleet-1`. Its worst send, as in the second row, is the one of 2 Mbit/s, which is under way when a relay is destroyed. I did not trace why it sometimes loses 40 s.
`fleet-100` was started on 100 namespaces, one of which never came, and cut short after 40 s. The rig named the lost machine, reported each hung send, and collected 4 MB.

Untried are separate machines, delays from outside, and more than 100. The likeliest limit is the record nodes' cores: with 40 relays and timers ten times as fast,
each took 4% of one, and there will be nine times as many relays.
