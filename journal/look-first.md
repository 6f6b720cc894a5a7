# Looking before a link is used

A house had to sign before it could read the embargo note, and a try on a disk that was too small spent its link. Both had one cause: only a link's owner could read the file list.

## What a look gets

The listing has its own key, so the key was never the problem. The ticket was. It is in the link's naming, which is signed and so can't be shown in part, and it opens every piece at every relay.

| Option | For | Against |
|---|---|---|
| Show the naming, and run the ordinary preview as the link's key | No new code at relays, and parity can rebuild the listing | A looker can pull all the ciphertext unseen, at the sender's cost, also after the link is another's. It needs the roster too |
| Put the listing on record | One round trip | Up to 336 MiB on every record node, for good |
| Serve listing pieces to anyone who knows the delivery's id | Least code | Relays and revoked recipients know ids |
| A second key with a ticket that relays limit | The download machine is reused | 64 more bytes in the link or a new field in every naming, and a change to the relay's machine |
| **A record node signs a pass, and relays have one call for listing pieces** | Yields the listing and nothing else. Works for released links too | Needs an upgraded keeper and holder, and waits for repair if a listing's lot has no copy |

The first was the plan for a while, since any volunteer has ciphertext. It lost because a look should yield only the listing.

A keeper answers the same call with up to four holders, so a looker never gets the roster. A relay sends only the listing's bytes of a piece. The looker pads
the rest and checks it against the sealed root, so a sender and a relay can't show one listing and deliver another.

The looker needs q nodes to say that the link is unused. One would do for the keys, but then one liar could keep showing a link that is gone. Each node first reads from a quorum,
and only after its own copy has said yes, so a stranger can't set five nodes to work. The request is signed by the link and names the caller, so the home's own connections serve both the look and the claim.

A pass has no time limit. It opens only what its holder could read already, and a limit would have brought in the relays' clocks.

**The price is that a look leaves no trace.** Before, nobody could read the names and the title without showing in `status`. To record looks would let whoever finds a link write to the record without end, and would make a look a signature again.

On loopback with 8 relays, `show LINK` in a new home took 0.19 to 0.36 s (three runs, at a load of about 130 on 32 cores). An earlier build of the same design took 0.04 to 0.05 s.

## A failed try

A receive looks first, opens its destination with the listing, removes what it made, and only then claims. That costs a second preparation of the folder.
Claiming late inside the receive would save it, but the receive reads the record as the owner from its first step.

A folder with the same names and sizes passed the first version of this trial, since comparing needs the key. That is the usual case for two cuts of a film's frames. Refusing every such folder would
stop a house that has the very files. So the files' times decide, to two seconds. A file that differs in neither size nor time still uses the link, as does a disk that fills later.

An earlier design tried the folder with a made-up listing wherever it got no real one. That is dropped. Waiting for old record nodes to upgrade was the next plan, but it stopped released links, even half-done downloads, for a house that had fetched the newest program. Such a receive now warns and makes no trial.
But the owner of a link has more ways to the listing than a looker has, namely parity and the whole roster, so a receive must not depend on the look for good.
After a minute with no listing it warns, and uses the link with only the check that the folder can be written.

At first it did so whatever the cause. A model that tested it as a house found the cost: a computer that reaches the record nodes but no relay, as behind a firewall, spent the link and could download nothing.
Now some relay must have answered, and the receive waits until one has. Each try asks the record nodes anew, since the keepers may have changed.
