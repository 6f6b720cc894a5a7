# Counting only the nodes that know the format

## The problem

[Format 3](format-3.md) was checked where it is turned on and where data is placed, and nowhere that nodes are counted. A tester [lost a whole record](bugs/old-nodes-counted.md) that way: with five added nodes of f6dab36 it was gone, and with four it came back after their upgrade. Released programs can't be changed, so each rule must work with nothing but new code on one side.

## Keeping old record nodes out

| Option | What it stops | Verdict |
|---|---|---|
| Ask the format of each node that a draft adds | The takeover. Not a node that is restored on a machine with the old program, which still says that it is ready | Kept, since it also gives the operator the reason |
| Serve no merge to a caller whose name has an older format | Both. The old node's own `baton_record_ready` stays 0, so the alert needs no new gauge | Kept. That node no longer helps with deliveries of format 2 |
| Each node exports how many of its peers can vote | Only the wrong alert | Not needed |
| Don't count a merge from an old node when a node catches up | Nothing that we could construct: the old node is like one that missed the writes, and every write had a quorum without it | Not built. It costs a call in each merge |

The refusal has the code `unavailable`. With `forbidden`, which fits better, a starting node of f6dab36 logs nothing.

## The first epoch's format

It is a field of the network's file that nobody signs, and f6dab36 drops it.

| Option | Verdict |
|---|---|
| `network init` makes an epoch that turns it on | An epoch needs the closings of running nodes, and it would not mend the networks that bb3da490 has made |
| Take the higher format whenever two copies meet | The first thought, and wrong. A link carries a copy that its hash does not cover, so anyone could make a home offer format 3 for good in a network that refuses it |
| Take it from more than f peers in a merge, or from a file that the node's operator gives | Chosen. With up to three forgetful nodes of five nobody need do anything. With more, `network status` names the step |
| Allow `network change --format 3` at any time | Not needed then |

A relay can have forgotten the field too. So a drain goes by the formats of the deliveries in custody, as the record nodes tell them, and not by its own file.

## The approval

An old node acts on `approved.json` by its own rules, and two closings make all others follow. New nodes could ignore such closings, but the two would stay closed, and leave no quorum. Writing the usual file while the node runs a program that knows the format would leave the case of a rollback. So the approval of a format always has another file.

## The alerts

Computing every figure on the upgraded relays alone, as the tester proposed, would page an operator in the middle of a sound upgrade: the promised bytes include what old relays hold. The limit and the missing room therefore count old relays with their share of the deliveries of format 2, as admission does.
