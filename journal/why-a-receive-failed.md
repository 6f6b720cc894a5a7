# Telling the sender why a receive failed

## The problem

In a trial that a model ran as a studio would, one file called `TC 01:00:00:00.txt` kept a house on Windows from signing. The studio saw only `failed`, and had to telephone.

A recipient's statements take effect without votes, and every reader decodes all of them. Released programs reject an unknown field or kind, and the record with it.

## Options

| Option | Why not |
|---|---|
| A new field or kind of statement | One upgraded house would make the record unreadable for a sender, a relay's keeper or a record node that upgrades late |
| A note outside the record, encrypted for the sender | It could name the files. But record nodes would need a new store, with its own limits, merge and handover between epochs, and a house's free text would reach the studio's hooks and mail |
| A tag in the hash of a `progress`, as a home's mark is | Progress holds off the deletion, so a failure would begin to do that too |
| The last digits of the failure's time | Failures that are on record already would get random reasons |
| **The failure's number** | chosen |

A recipient numbers its statements, and nothing requires it to count by one. So it skips to the next number that stands for its reason. Earlier releases read that as an ordinary failure.
Such numbers begin at 2^24, which no earlier release has counted to. They lie 256 apart, because an earlier release with the same key counts on from the last one: it gives a false reason only if it fails a multiple of 256 statements later.

## What it costs

- There are six kinds of failure and room for fifteen. No file is named, since the record nodes can read the reason. A sender finds bad names with `send --portable --dry-run`.
- A key can give about 127,000 reasons for one delivery. Its later failures have none.
- If one command fails while another of the same key downloads, the line says `failed` until that one has read the record again and signed its next step.

`--portable` also refuses symbolic links. At first it let them pass, since Windows can make them in Developer Mode. But that mode is off by default, so an ordinary house could not sign for a package that had passed the check.
Without the flag a link draws no warning, since most packages with links go between systems that hold them.
