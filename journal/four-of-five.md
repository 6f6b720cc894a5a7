# A change of record nodes waits for four of five

## The problem

A new epoch took the record over from three of five old nodes, after waiting 3 s for a fourth. A write is on four nodes. If one of those lies, one has gone back to an old disk and two are slow,
the three that answer show no trace of it. The exhaustive model in `internal/core/epoch` finds a lost write and a broken promise there.
That takes two faulty nodes where f is 1, but five nodes bear just that pair at all other times, and nobody had chosen to give it up.

## How many to wait for

| Option | Of 5; 7 | For | Against |
|---|---|---|---|
| As before | 3; 5 | two dead nodes need no decision | 3 s of slowness is enough to take the risk |
| All that a node already wanted | 4; 7 | one number less | one dead node of seven stops a change |
| **One more than before, but never all** | 4; 6 | a sound node that has the write is always heard | two dead nodes need a flag |

With four nodes, one more would be all of them, so the rule stays at three. The model's case of a liar and an old disk used to be safe only when nodes waited for all that they want. It is now safe when they make do with the least.

The old nodes also don't close until four of them answer and have the record. Otherwise a change could stop a network that works, and then wait.
Three approvals are still enough: the number of closings is in signed bytes that released programs check, and a node that has not approved hands over once it hears of the epoch.

## Where the operator says otherwise

| Option | Against |
|---|---|
| A field in the draft | Released relays could not read that epoch. And it can't be added once the nodes have closed, if the fourth dies just then |
| A second statement by the root key | The key is offline, and the statement needs a way to every new node |
| A flag of the new nodes | The old nodes would not know whether to close |
| **`record approve --rescue` on the old nodes that are left** | Chosen. They run that command anyway, and can run it again at any time |

A node notes the draft's hash, and reports it with its state and its votes. More than f nodes must report it, so a liar can't ask for the risk.

The cost: if one node is dead and a second loses its disk or lies during the handover, the network stands still until the operators act. `network status` names the command.
A network whose nodes never took over in their epoch, as after a draft with wrong addresses, also needs the flag.

## A retired node erases its key

Retired keys can sign stamps for their epoch, and the manual asked operators to destroy them by hand. Now the node does, once a quorum of the newest epoch answers it.
A node answers only after it has taken over, so at least three honest ones have the record, and a late one takes over from those.

- It writes over the file in place. A rename or a deletion would leave the bytes on the disk. Copy-on-write file systems, flash disks and backups may still keep them.
- It keeps the key in memory until it is switched off, so it can still tell members where the network has gone.
- The first version made `record run` and `record approve` fail on such a folder. But a service would restart the one for ever, and the other is run by an organisation that approves a little late. Both now say what has happened and exit 0.
