# Who builds the parity

## The problem

Parity is 9.4% of what a sender uploads, so its stretch can't go below 1.094: 75 minutes of 6 TB at 1 Gbit/s. Relays could
build it from the ciphertext. The sender still computes and signs each parity piece's hash, so no builder has to be trusted.

## Four designs

1. **The sender uploads it.**
2. **Six holders each rebuild a parity lot** from the whole stripe, once its data is signed for (commit 77480ae).
3. **A builder pulls a row** as one more copy, adds each piece to six running sums, and offers those to the parity's holders (7e77c6f). **Kept.**
4. **A builder is where a row enters** (0277005). The sender puts all 64 pieces to it, and it passes 70 on.

The second lost first. With 16 relays and a sender all at 100 Mbit/s, 537 MB had a stretch of 1.13 to 1.22, against 1.11 to 1.13 with the
sender's own parity, and relays uploaded 7.8 times the package. Only among unlimited relays did it win (1.03). I had expected it to lose on traffic alone.

The other three ran on `batonlab seeded small`, seeds 1 to 3, with the same scheduler. Each cell is p50, p90 and the worst.

| Senders that need | Own parity | Pulling builder | Entry builder |
|---|---|---|---|
| 20 to 60 s (84) | 1.260, 1.382, 1.53 | 1.221, 1.400, 1.85 | 1.273, 1.422, 1.79 |
| 1 to 5 minutes (60) | 1.157, 1.194, 1.64 | 1.087, 1.118, 1.14 | 1.113, 1.171, 1.52 |
| more (18) | 1.125, 1.146, 1.15 | 1.035, 1.050, 1.05 | 1.050, 1.064, 1.07 |
| Parity that relays built | | 76% | 62% |
| All that relays sent, GB | 139.5 | 168.7 | 164.5 |

I thought that the entry builder would suit fast senders, with few near flows. Its six worst sends were all of 50 Mbit/s or more, probably because all
their rows in flight wait for three or four links. It must also be chosen before a row's first byte, when the link's rate is not known, and when it fails the
data is put again. It had two rounds of mending; with more work it might match the other on slow links, where its median was the same when the senders ran alone.

## How the kept design came out

- **The sender names each input** (its hash and holders, 150 bytes) when a holder has it. If builders followed 64 lots, each would need a
  connection to every holder and get every have. With the hash, a false input is caught alone and not as a spoilt row.
- **The parity is pulled.** A builder that pushed would bypass the uplink's fair shares, and could poison a piece that the sender is putting.
- **The builder checks its own sums.** Otherwise a sender's false signature would have honest holders distrust it.
- **It has its own scheduler.** In a small pool it fills several of the row's lots itself, and a scheduler knows a lot by one name.
- **It reports nothing but a refusal.** Progress would be a claim that can put off the sender's own put.

| Tried | Result |
|---|---|
| Order the build when a row begins | On a slow link a row's last piece came 40 s after its first, and builders gave up: 38% built. Now a builder gets a whole row, and follows the pieces only in the last 10 s. |
| The holders' usual debt as the sign of a jam | It counts waits for the sender's own link too, and read 15 s on an idle network. Now only the age of rows that others have counts. |
| Learn the builders' lag | Whole rows and last pieces mixed in one mean. Six round trips and 400 ms is as good, and has no state. |
| All three holders pull from the builder | The last row is the sender's own, and then spread on cold connections: 17 of 32 healthy sends of 20 s missed their limit on spares or puts. With one puller 4 did, and the builder sends a third. |
| Build whenever a builder is free | One sender among equal relays, own parity against built: 1.144 and 1.164 where their uplinks add up to 9 times its link, 1.141 and 1.078 at 13 times. So it takes 12. |
| Builders slower than the sender, to the end | Under load, sends of 20 s at 200 Mbit/s had a mean of 1.60, against 1.50 with own parity. Without them near the end, 1.57. The sender now also backs off when many builders decline. |
| Take inputs only from second holders, whose uplinks are idle | It was part of both runs above, which still lost. Removed, with no trial of its own. |
| Decline while the uplink is "saturated", as credit does | One piece of 1 MiB saturates 100 Mbit/s. On real processes with such relays nothing was built. Now it takes over half of the link for seconds. |

A wrong guess: that rows end in order. With 200 far flows every row had a straggler until the last second, and 33% was built. That was cured by
another change, fewer flows to near holders: 89%. It is still so under `--limit`, where the scheduler sees no queue and opens all the flows that it may.

## What is missed

[Another page](earlier-figures.md#stretch-at-peak-load) has the figures. Sends of five minutes miss 1.03, and on 2 Mbit/s also 1.02 in bytes. The same
senders alone among the relays of `small`, mean seconds of eight seeds, where 1.03 allows 9.1:

| Link | Stretch | Start | Idle link | Own parity | Other bytes | After the last byte |
|---|---|---|---|---|---|---|
| 2 Mbit/s, 73 MB | 1.048 | 1.8 | 1.7 | 0.6 | 8.1 | 2.6 |
| 5 Mbit/s | 1.037 | 1.2 | 1.9 | 0.8 | 5.2 | 2.3 |
| 10 Mbit/s | 1.033 | 0.9 | 2.9 | 1.2 | 3.5 | 1.7 |

Parity is now about a second of that, and waiting for the last row's builder another. The rest was there before. Of 2.0 MB of other bytes in one send at 2 Mbit/s, 0.72
were handshakes, TLS and the roll call, 0.36 padding, 0.33 put twice, 0.31 reservations and roots, 0.24 the heads of frames, and 0.05 orders to build. Much of it is
fixed for each holder, so it fades with size: 9 GB at 1 Gbit/s moved 1.011 times its bytes, and had 1.046 in only 75 s.

Fast senders of 20 s gain little where relays are busy, and single ones lose. Their gain is at most a second, and any holder that a build delays costs more.
The worst send of a minute, at 1.35, was no matter of parity: a slowed holder had three sound ones suspected of keeping rows from it, and was then given the last two rows of a data lot.

## Short sends and slow relays

Seconds on real processes on loopback, as the range of two or three runs, and from seeds 1001 to 1003 as median and worst stretch.

| | Relays may build | Own parity |
|---|---|---|
| 20 MB at 200 Mbit/s, 32 relays | 0.90 to 0.93 | 0.88 to 0.93 |
| 100 MB | 4.33 to 4.44 | 4.43 to 4.51 |
| 537 MB at 100 Mbit/s, 16 relays limited to the same | 44.9 | 47.5 to 47.8 |
| 12 relays limited to 50 Mbit/s, where nothing is built | 48.2 to 48.9 | 48.2 to 48.8 |
| `busy-relays` | 4.41, 4.65 | 4.37, 5.26 |
| `full-uplinks` | 1.01, 1.23 | 1.02, 1.18 |

## The rules in detail

As they stood at commit 324d351. The manual has the outline, and the code has the present numbers.

| The sender puts a row's parity itself | When |
|---|---|
| that ends sooner | a builder would finish after the last byte by more than the parity takes, or the package has one row |
| the relays are the limit | their uplinks add up to less than 4k times its own, most wait over 3 s for rows, or many decline |
| its link is not | the source is slower, or all holders are on its own machine and it has no `--limit` |
| builders fail | three have declined, gone down or been 10 s overdue. Once the link is idle, it races any that is overdue. |

A relay builds a row once, beside a lot of its stripe. It declines while its uplink is over half full, or its download limit is under its uplink.
