# Testing through the command line

## The problem

baton's promises are about processes that die, freeze and come back, and about what a script sees.
A test that calls the roles as functions can show neither. So the end-to-end tests and `batonlab` use
only the command line and `cluster.json`. That also lets today's harness time any older build.

Only this design was built; an in-process cluster was not tried. Its cost was the worry, and turned out
small: the whole demo, with 13 nodes started and stopped, takes 2.0 s, of which `dev up` is 0.6 s. So
every test and every story gets a network of its own.

## Leaving no process behind

`dev up` detaches its nodes, and a test that times out or is killed runs no cleanup. The harness
starts a shell that blocks on a pipe and then runs `dev down`. The kernel closes the pipe however the
test ends.

## Seeing inside TLS

Nodes must never see plaintext, names or keys, and TLS hides from a test whether they do. A key log or
a dump switch would put a test hook into `baton`. Instead the test moves every node to another port and
answers at the old one with the node's own key, then calls the node with the caller's. It owns all the
keys of its cluster, so the nodes run unchanged.

A search that finds nothing proves little, so the test also checks that:

- the package key that it looks for matches the commitment in the offer;
- it searched at least 3 times the package on disk and 4 times on the wire;
- the same search finds every secret after the test itself writes them to a relay's folder, and sends
  them to the relay in base64.

## Peak memory

The first harness took a client's peak from `ru_maxrss`. Linux starts a child's figure at its
parent's, so a test process that had once held 512 MB would have failed the memory bound for every
client after it. No run had failed this way yet. The harness now takes `ru_maxrss` only where it is above
the parent's own peak, and otherwise the child's `VmHWM`, sampled every 50 ms.

## A proof with one byte changed

A process for each byte of a proof would be slow. The test changes one bit of every byte and calls
the verifier as a function, and runs the real command for every 500th.

## Two cores

`go test` stops a package after 10 minutes, and runs no more tests at once than there are cores. On 32
cores the end-to-end package takes 108 s. It was run twice on two pinned cores, which other work shared
(load average 60 to 160 on the 32):

| Clusters at once | Top-level tests | Outcome |
|---|---|---|
| two, the default | about 40 | not done in 9 minutes; the stories had not run |
| up to 40 nodes | about 50 | 42 passed and none failed in 10 minutes; four and the stories were left |

The guess was that tests mostly wait on timers, so that more at once would help. These runs don't show
it: on shared cores many tests just took two or three times as long. Two quiet cores were not measured.
