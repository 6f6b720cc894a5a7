# Tying a proof to files

## The problem

The root is over ciphertext, so whoever checks files against it needs the package key, and the listing with its times and modes. The plan was to put both in the proof.
But any relay on the roster may read any lot. A proof that goes round lawyers and insurers, and one volunteer, would together have had the film.

| Option | Why not |
|---|---|
| The key in the clear, with a warning | As above |
| The sender also signs a hash of the plaintext | A second pass over 6 TB at both ends, since a recipient must check it before signing. Older deliveries lack it |
| Prove each piece's nonce, which is a keyed hash of its plaintext | About a kilobyte for each of six million pieces, 96 bits, and recipients don't check it |
| Lock the key under a hash of all the contents | That second pass again, and a failure could never say which file differs |
| Lock it under the nonces, which cost nothing | Relays have them |
| **Lock it under a hash of 32 ranges of the contents** | Chosen: 1 MiB is read once, when a package is sent or received |

These were weighed, and only the last was built. Its limit is that the ranges are not the whole: someone with an earlier cut that agrees in all 32 can open it, and so can anyone if the package is nearly all zeros.
A difference inside a range is reported without the file's name.

Names and sizes stay outside the lock, since they say how to read the files in order, and what is missing. The title, note, modes and times can't be kept from one who has the files: they are in the pieces that tie the names to the root.

The opening has the lot roots, so no parity is computed, and a difference is narrowed to one lot. Its maker signs it only so that a changed byte spoils a proof also without `--files`.

`check` warns of a file that was not sent. `verify --files` fails on it, because its reader would take the proof to vouch for the whole folder.

## The report's checksum

The report gave the SHA-256 of its proof. Every read has a new nonce, so a proof that was saved a second later never matched. It proved nothing either: a proof checks itself. It is gone.
