# A proof with files gave its key to whoever could guess 32 ranges
- Rows: K8
- Scripts: none
- Tests: TestOnlyAllTheFilesOpenAProofsKey, TestReleasedWorkGoesOn
- State: mended; proofs that were already given out stay as they are
- Cost: `verify --files` reads the files twice, and earlier programs can't read the new proofs; a send that is resumed after the upgrade reads again what it had read; a sender's home from before it must name the files once

**Found** in the [design](../proofs-with-files.md), and shown by a model that tested the clients: a file of zeros opened the proof of a package that is mostly zeros. An earlier cut of a film would have done the same.

**Cause.** The package's key was wrapped under 32 sampled ranges.

**Fix.** The lock also takes a checksum of every piece. The design had refused a hash of all the contents for two reasons, and neither holds:

- *A second pass.* A recipient already has each piece's XXH64, for its read-back. The sender takes the same while the piece is in memory, and keeps it in its journal.
- *No file could be named.* The ranges now open only 16 bits for each lot and the files' times, which name files as well as before, but for one lot in 65,536.

XXH64 is no cryptographic hash, and need not be: the root proves the files, and the lock only needs bits that a guesser lacks. One differing piece leaves 48 of them, hence Argon2id. Contents that can be guessed open the lock under any design, since the proof must accept the right files.

**Wrong turns.** With no hints at all, `TestVerifyBlamesNoIntactFile` would have had to go. Keeping the first line at `1` would have made released programs call true files false, since they skip unknown fields. Sums beside the hashes, unbound, could outlive them in a power cut and lock the proof with other bytes, so each entry names its row's hashes.

**An earlier home** has no sums, and its sender was told that the files could be deleted. At first it kept making the weak proof, with a warning, since a refusal takes away what the released program gave.
But the warning went to the proof's maker, and the harm came later, from whoever got the proof. Now it refuses, and `proof --files PATH` reads the files once and keeps the whole lock.
It opens the weak proof in memory to check those files against the root, and takes the sums from the very bytes that pass, so a file that changes meanwhile can't give a wrong lock.
A sender whose files are gone still has the plain proof, and any recipient can make one with files.

**The script is replaced.** `proof-opens-for-other-files` took "verify names the file" for "the key is open", which is no longer so. The Go test tries the key itself, with the same file of zeros, on the sender's proof and the recipient's.
