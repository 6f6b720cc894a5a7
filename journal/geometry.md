# Pieces, rows and parity

## The problem

The starting design had pieces of 64 KiB to 4 MiB and lots of up to 64 pieces. Three limits pull on
that. A client has 512 MB. Parity needs a whole row in memory. And from 100 MB on the sender may upload
1.12 times the package, of which parity takes 1.094.

## 1 MiB pieces in lots of up to 256

These are sums, not measurements.

| Piece | A row of 70 | Rows in 240 MiB | In flight for a kill to repeat, 48 flows | Signatures for 6 TB |
|---|---|---|---|---|
| 4 MiB | 280 MiB | none | 192 MiB | 1.6 million |
| 1 MiB | 70 MiB | 3 | 48 MiB | 6.3 million |

With 4 MiB pieces the sender can't encrypt one row while it sends another. So pieces stop at 1 MiB and
lots grow to 256 rows, which keeps a lot at 256 MiB and the number of lots as designed. The format still
allows 4 MiB. The cost is four times as many requests and signatures. In a profile of 2 GiB through six
relays, Ed25519 took 1.2 of 44.7 CPU-seconds, and the cost of messages of all kinds took about 14.

## The shapes, measured

Commit 77480ae took the geometry from an environment variable. These are 2 GiB through 6 relays with no
link limit, on a quiet 32-core EPYC, in turns: three runs each, and five of the default. A sixth, the
first on the fresh machine, took 88.6 CPU-seconds for memory that it had not touched before.

| Stripe | Piece | Rows in a lot | Handoff, s | Fetch, s | CPU of all, s | Sender's peak, MB |
|---|---|---|---|---|---|---|
| **64+6** | **about 1 MiB** | **up to 16** | 2.7 to 3.3 | 0.8 to 1.0 | 44.5 to 47.0 | 345 to 359 |
| 128+8 | 512 KiB | up to 16 | 3.0 to 4.4 | 0.8 to 1.1 | 52.9 to 57.4 | 368 to 374 |
| 64+6 | 256 KiB | up to 64 | 3.5 to 4.6 | 1.1 to 1.3 | 68.5 to 77.8 | 252 to 288 |
| 64+6 | 2 MiB | up to 8 | 2.6 to 3.8 | 0.8 to 1.2 | 43.4 to 47.2 | 366 to 370 |
| 64+6 | 1 MiB | up to 2 | 3.4 to 4.5 | 0.8 to 1.0 | 55.1 to 59.1 | 355 to 360 |

The forced shapes did not fit their pieces to the package, so each uploaded a whole row of padding: 3% more
(6% with 2 MiB pieces, 1% with 256 KiB). That much of their cost is not the shape's.

- A request is dearer than I thought. Four times as many cost 25 CPU-seconds more, or nearly 1 ms each.
- 2 MiB pieces save at most about 5%, and would leave room for only two rows in the sender.
- 128+8 has to halve its pieces to fit a row in memory, and that costs a fifth more CPU. It would save the
  sender 3% of its upload. It stays possible in the format.
- Lots of 2 MiB cost a quarter more than lots of 16 MiB, in files and syncs.

## Padding

Powers of two waste up to a row. At 100 MB, one wasted row of 64 KiB pieces is 4%, which breaks the
limit. Options:

1. Short or absent pieces in the last row. Every reader, the parity code and the store would need the case.
2. One size for all pieces, chosen so that the package nearly fills its last row.

I chose 2. The planner tries eight row counts and takes the one that uploads least, with pieces a
multiple of 4 KiB so that recipients can write them with direct I/O. Over 3,000 seeded sizes from 100 MB
to 16 TB the upload stays under 1.11 times the package, and a test holds it there. Measured on sockets:
1.106 at 100 MB, 1.100 at 300 MB, 1.097 at 5 GB.

Under 8 MiB a package is one row of up to 63 pieces, with 3 to 5 parity lots. A 1 MB package uploads 1.8
times its size, but makes 13 lots and not 70. My first table gave 4 data lots 3 parity; the loss model
put that just over the 6 TB figure (3.8e-10 against 3.6e-10), so they get 4.

## A flat lot root

A lot's root is one hash over its piece hashes, not a binary tree. A reader gets the whole list, 8 KiB at
most, with its first piece of the lot. A tree would add 256 bytes to every piece and code for paths,
and a recipient needs the whole list anyway to check what a resumed run kept.

## Sets of lots

The design named Roaring bitmaps. A relay holds about one lot in a hundred of a large delivery, where
Roaring takes two bytes a lot and gaps in varints take one or two. The varint parser is ten lines with
an obvious bound, and its input comes from strangers. I did not measure the two.

## A bug that a test found

Every slice proof but a piece's first failed. With an outboard tree, the Bao library wants a reader of
the slice's own data, and I gave it the whole piece. Every audit would have condemned an honest relay.
