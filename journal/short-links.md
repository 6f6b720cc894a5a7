# Short links

A link carried the network's whole file, with every epoch. It had 1,164 characters on a new network of five record nodes, and passed 4,095 after three changes.
A terminal's line holds no more, so such a link could not be pasted into `receive -`. Invites grew in the same way.

## What a link carries

| Option | Why, or why not |
|---|---|
| The file, compressed | Keys and signatures don't compress, and it still grows |
| Only the newest epoch | Its five ids alone take 214 characters, and nothing in it shows the earlier epochs under which the delivery was signed |
| An address on the operator's web site | One more service that must be up |
| **A hash of the first epoch's file, and some addresses** | Chosen. Whoever answers there gives the file and the later epochs, which prove themselves |

300 characters are 215 bytes. The delivery and the seed take 64, the hash 20, the checksum and the length 6, and 28 are left for a passphrase. The other 97 hold 13 IPv4 addresses:
up to five record nodes, and then the delivery's keepers, for the day on which all of those nodes are replaced. With five record nodes and a few relays on loopback, a link had 217 characters before and after three changes.

The hash covers the timers and addresses too. The epoch's own hash leaves those out, so whoever served the file could have changed them. Twenty bytes are enough, since an attacker needs a second file for a given hash.
Addresses carry no ids, which would cost 32 bytes each.

An earlier design kept three addresses however long their names were, and so passed 300 characters with ordinary host names. Now a name leaves out the ending that it shares with the one before,
and what does not fit is dropped: five names like `record-1.baton.post-production.example` fit. That design also asked the record nodes before each send whether they serve the file, and issued a long link if not.
It cost a round of calls and a second format to issue, only for nodes that are upgraded first anyway.

## Invites

A volunteer may run `relay init` before any record node runs, so an invite to a new network still has the file, and earlier programs still read it.
From the first change on, an invite has the same hash and addresses as a link, and the number of its epoch, since the key that signed it may be unknown before that. It is then shorter than the first one.

## The prompt

`receive -` read to the end of its input, so on a terminal it seemed to hang after Enter. Reading one line would break a pasted message, and leave its other lines to the shell.
A timer for the end of a paste would leave a read open, which would then take the key's passphrase. So the terminal is raw, and the input ends at an Enter that comes by itself, or that ends a text with a whole link.
