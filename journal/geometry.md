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
