# A link that a stranger can use

A house had to sign before it could read the embargo note. A link had 1,358 characters, was refused with a full stop after it, was spent by a try
on a full disk, was good for ever to whoever found the mail, and tied a home to one network.

## Looking

The listing has its own key, so the key was never the problem. The ticket was: it is in the link's naming, which is signed and so can't be shown in part,
and it opens every piece at every relay.

| Option | For | Against |
|---|---|---|
| Show the naming, and run the ordinary preview as the link's key | No new code at relays, so it works on old ones, and parity can rebuild the listing | A looker can pull all the ciphertext unseen, at the sender's cost, also after the link is another's. It needs the roster too |
| Put the listing on record | One round trip | Up to 336 MiB on every record node, for good |
| Serve listing pieces to anyone who knows the delivery's id | Least code | Relays and revoked recipients know ids |
| A second key with a ticket that new relays limit | The download machine is reused | 64 more bytes in the link or a new field in every naming, and a change to the relay's machine |
| **A record node signs a pass, and relays have one call for listing pieces** | Yields the listing and nothing else. Works for links of format 1 too | Needs an upgraded keeper and holder, and waits for repair if a listing's lot has no copy |

The first was the plan for a while, since ciphertext is public to any volunteer. It lost on "yields only the listing".

A keeper answers the same call with up to four holders, so a looker never gets the roster. A relay sends only the listing's bytes of a piece; the looker pads
the rest and checks it against the sealed root, so a sender and a relay can't show one listing and deliver another.

The looker needs q nodes to say "unused". One would do for the keys, but then one liar could keep showing a link that is gone. Each node reads from a quorum first, as for
any key, and only after its own copy has said yes, so a stranger can't set five nodes to work. The request is signed by the link and names the caller. So the home's own connections
serve both the look and the claim, and the lab's fronts, which call on as the caller, needed no change.

A pass has no time limit. It opens only what its holder could read already, and a limit would have brought relays' clocks in.

On loopback, with 8 relays and a busy machine, `show LINK` took 0.04 to 0.05 s and 30 MB (three runs).

## A failed try

A receive looks first, opens its destination with the listing, removes what it made, and only then claims. That costs a second preparation of the folder.
Claiming late inside the receive would save it, but the receive reads the record as the owner from its first step.

Where older or silent nodes give no listing, the folder and the room are tried with a made-up one, so that receiving never depends on looking.

**Missed at first:** a folder with the same names and sizes passes, since comparing needs the key. That is the usual case for two cuts of a film's frames. Refusing every such folder would
stop a house that has the very files. So the files' times decide, to two seconds. A difference in neither size nor time still uses the link.

## Short links

300 characters are 215 bytes. The file's hash, the delivery and the seed take 96, the checksum 4, and a passphrase 41. That leaves ten IPv4 addresses: up to seven record nodes, and keepers for
the day on which all of those are replaced. A link has the same addresses with or without a passphrase: 243 characters, or 300.

The hash covers all of the first epoch, timers and addresses too. The epoch's own hash leaves those out, and whoever served the file could have changed them.
Addresses carry no ids (32 bytes each): whoever answers may give a file that proves itself.

The sender asks the record nodes whether they serve the file that it has. If no quorum does, it issues the long form. That covers old nodes, and files that were edited by hand.

## Finding it in a text

A link may be broken over lines and followed by a signature, and once spaces are gone nothing marks its end. Trying every length against the checksum is quadratic.
But the released body is one CBOR map, which states its own length, so the new bodies are CBOR byte strings (2 bytes more), and one rule finds all three.
Two copies of one link, also in different forms, are one. A copy that is cut short counts only if there is no whole one, since subjects and previews cut them.

Of 33 generated variants of a saved message and a bare link (encodings, line ends, quoting), 31 gave the same result. The other two were empty files.

## Lapsing

The sender is offline, so the record nodes must refuse. The time is a new field of the naming. A node that can't read it holds no naming, and so can't vote for a claim either.

| Option | Why not |
|---|---|
| A date in the link | A changed program ignores it |
| A date in the naming | Namings are signed before an upload of 13 hours |
| The nodes' running time, as for releases | The sender could not be told a date, and a lapse that is late is the unsafe side |
| **A duration from the handoff's stamps, or from the naming if that is later** | Chosen. The sender dates such a naming by the nodes' clocks |

**A bug that the first test found:** a look said "lapsed" and the claim succeeded. For up to 10 s after a handoff each node has only its own stamp, so its own copy has no date. The claim now reads
from a quorum in that case.

A bid that had its quorum in time may be finished later, or a home that was killed would leave the link neither used nor free. A lapsed link still counts as waiting, so the data stays for a new one.
`add` names the new link before it revokes the old: the other way round, a delivery that all others have signed for is deleted in between.

## Passphrases

The whole link is encrypted, so that it names neither the delivery nor the network, and no node knows of passphrases. It works on old networks too.

With that alone, `add --to-link` without the flag would have printed a twin that needs none. So the passphrase also goes into the link's key. The sender's secret goes in as well, so the record
offers nothing to guess against. A wrong or missing passphrase then gives a key that is not named, which the sender's program notices.

Argon2id with 128 MiB and 3 passes added 0.42 s and 130 MB to `show` (three runs). One salt serves all of a delivery's links, or 1,000 links would take seven minutes.

zxcvbn's matcher builds its tables when the program starts: 73 ms and 9.7 MB in every command and every relay. Only its word lists are used, which are static, under a small estimate of the cheapest way to guess
the parts. 16 characters and 50 bits pass. It knows English words only, and no famous phrases, so the refusal and the page offer a random one of 80 bits.

## Several networks

A home keeps one key, and a folder with the file and the roster of each other network. A key for each network would hide that two clients share a house, but `baton id` could no longer
confirm an owner. Signatures are bound to a network's id, which nobody signs, so a second network with a known id and other first nodes is refused.

A delivery that came by link is noted under its network. Any other id is sought on all networks at once, for 8 s. `inbox` leaves out, with a warning, a network on which the home is only a guest
and that does not answer: a client's network may be gone for good.
`watch` runs one loop for each network, over one outbox and one download at a time. Only within a network does an urgent delivery overtake another.
