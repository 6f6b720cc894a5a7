# No code only for old programs, and optional fields

## The problem

Three releases had each left a second path for the one before. Two of those kept bugs open: liars could pose as old relays, and the fix for a [link's time](bugs/times-that-move.md) was undone because commit 2609d00 could not read it.
One cause was that a signed body with an unknown field is refused, so new facts were smuggled in. A home's mark travels in the last bytes of a hash.

The rule is now that stored data opens for good, while an old program is told to upgrade and deletes nothing.

## What went, and what stayed

| Code | Outcome |
|---|---|
| The old call for absent relays | Deleted. Its caller is told to upgrade |
| A second list of readers, for relays that don't know a link's owner | Deleted. Refusing those relays would have kept every revocation from them, so they get the one list, and turn away the links of a withdrawn sender |
| An old node's vote in place of its word that a release is due | Deleted. Record nodes of da7122e must all stop at once for the upgrade |
| The keepers' figures in place of a record node's verdict, where holders refused its census as relays of da7122e do | Deleted in aec702da, with `census.Report.Refused` in that meaning and the registry's count `Unjudged`. [Liars could pose as old relays](what-was-checked.md#liars-who-pose-as-old-relays) and hide a loss. A holder that refuses now counts as silent, so old relays cost the operator a false `unknown`, and no data |
| The refusal of version 1's calls | Kept, as the one place that tells any old program to upgrade |
| "Upgrade it", for a node that does not say how many copies senders want | Kept. Taking no answer for zero let a needed relay drain |
| An empty list of deputies from a record node that does not know the call (`internal/remote/quorum/deputy.go`) | Kept. Such a node has stored no deputation, so the empty list is its true answer, and counts toward the quorum |
| No list of gateways from a node that does not know the call (`internal/remote/chain/gateways.go`) | Kept. Such a node knows no gateways. The question is part of fetching a network's file, which would otherwise fail at that node |
| A receive by link that goes on when the relays are too old to show the file list first (`internal/role/account/look.go`) | Kept. It warns, and uses the link without checking the folder's room and names. So the link can be spent on a folder that can't take the package |
| A second digest of a record; progress with no home's mark; votes with no sounding | Kept. They looked like code for old programs, but stores hold them |

The fallbacks for deputies, gateways and links are exceptions to the rule. Each is one test for `transport.ErrOlder`, and serves only nodes up to b613c1b, which lack those calls.

A network could also state its oldest allowed version. Released programs send no version with a call, so that would not reach the programs that are old today.

## Optional fields

| Encoding | Against |
|---|---|
| High keys in the body's map are optional | Many bodies are arrays, and would each need a second form |
| **A map of optional fields follows the body** | Chosen. It works for every body, and the body's own unknown fields are still refused |

So a field that limits access or delays deletion goes into the body, where an old reader refuses it.

The first plan was to skip such fields in every signed message. Reading the record's rules showed three faults in that:

- A recipient could sign its receipt under many hashes, and each would get its own date.
- Any author could swell a record past the limits that its votes set.
- One lying node could add a field to its stamps. Readers would write those back, and no released program could read the record again.

Refusing them only at the record nodes is no better: a reader would take the liar's stamp, and fail to write it back.
So only what the record nodes must agree to is extensible: the statements that need votes, and epochs. A node agrees only to fields that it knows, and record nodes upgrade first.
A new fact from a recipient or a relay still needs a new message. Programs up to b613c1b refuse optional fields, so none is defined yet.
