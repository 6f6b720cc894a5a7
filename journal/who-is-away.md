# When a receive may say "lost"

## The problem, and how we knew

Paused holders were once called a loss. The mend made a receive wait while any relay is silent, or has left since the handoff. Then 2 to 5 fault runs in 60 broke a rule: a receive of a delivery with every copy damaged waited for good.
Seed 51024 did so in both of two runs, and no relay had ever left its roster.

We had guessed at an undated handoff in the first node's word. That hole was real, and is closed, but it was not this one. There were four causes:

1. **A record node that lost its list of departures said "someone may be away" for good,** of every earlier delivery. In 51024 four of five nodes came back on old disks. Replacing the nodes would have done the same.
2. **The verdict depended on whom the run had heard of.** One holder that "no longer has it" kept a run waiting. A rerun was not told of that holder, and exited 4 at once.
3. **A relay that forged its answer counted as silent.**
4. **A relay that had once left, came back and then drained** kept its old departure.

## Options

| Option | Why not |
|---|---|
| Call a relay gone once the roster drops it, as `custody` does | That is the first fault again. A receive's "lost" goes on record and ends the command. |
| Wait a fixed time | Any time that suits a night's outage is far past a fault run, and any that suits the run is wrong for users. |
| Call it lost once two holders show bad copies | Two liars and a paused repair target would then give a false "lost". |
| Count every joined relay that is not listed as away | It needs no memory, but one that joined and never ran would block every verdict. |
| **Learn the list from the other nodes at each start** | chosen |

A departure is taken only if more than f nodes name it, so a liar can't plant one. The same rule serves the recipient.
A lot may have moved unless k holders are seen to keep a bad copy. A rerun sees no less of that than the first run.

On a large network some relay has always left, so a truly lost delivery waits, and `status` says `lost`. We kept that. A region's outage is far likelier than a loss, and the receive now names the relays that it waits for.

The same list mended seed 62103. A restricted send exited at once when too few of its relays were listed, as for a misspelt region. It now waits if one that it allows has lately left.
