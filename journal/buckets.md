# Buckets

A model built and tested this, on SeaweedFS 4.18 and MinIO 2025-01-20. No cloud provider was tried. The [rules](../docs/design/buckets.md) say what it does.

## The problem

Masters live in buckets. Through a mount, a send reads 6 TB twice, and the house needs a staging disk and signs before anything has landed. A prototype had shown that a send and a receive work, and what servers really do: SeaweedFS answers 200 to a wrong CRC, and stores `a\b` as `a/b`. MinIO ignores a condition on a delete. Both hide `f/g` once `f` exists. The SDK's paginator ends silently on a page that is cut short.

The prototype's spool overflowed without bound, and took 512 MB. It had no probe, check, watch, patterns or versions.

## Decisions

**A rerun trusts ETags.** The seam reread all kept bytes. That is impossible for the parts of an open upload, and is billed for the rest. So the home notes each ETag that its own request got. The first guess was that this is all. But a hash list and the lock of a proof with files need each piece's checksum, and would have been silently wrong. Those checksums are kept too, at 8 bytes a piece, and the lock's sample is read back: 1 MiB.

**Compare first, then fill.** An object is written only whole, so one wrong piece dooms all of it.

| Option | Verdict |
|---|---|
| Let the usual check fetch the wrong pieces, and ask for the rest of their objects at the commit | It needs no new step. But a regraded object is downloaded twice, and a refusal comes after other objects were written |
| **Judge all objects that are there, and only then write** | Chosen. A piece inside one object condemns it with no download. Only pieces that straddle objects are fetched twice |

**An update reads what has kept its size.** The design had it skip an object whose ETag is the noted one. But that shows only that the object is the earlier version's. That the new version has the same bytes there is the sender's word, in the recipe, and a receipt is for the root. So a correction costs one read of the package in the bucket. Carrying a proof over would need the new version's piece hashes, which take the bytes.

**Old objects are copied aside by the server.** With only changes on the relays and frames renumbered by one, each new object needs the old bytes of the key before it. Overwriting in order destroys them, and nobody else has them. So such an update first copies all that it will replace. The same copy keeps cut objects. That needs `UploadPartCopy` above 1 GiB, which the design had left out. A server without it fails the update, and nothing is lost.

**A version that borrows goes in rounds of one horizon.** The assembly laid each fetched piece wherever it was lacking, which no bounded spool can take. Now it lays only within the round, and forgets what earlier rounds fetched. Each round of 128 MiB opens its connections anew.

**The server is in the fingerprint, not in the send's name.** The design had it in both. One bucket can have two endpoints, and a revocation must hold for both. The cost is that equal addresses on two servers look like one source that has changed.

**Parts leave memory above 32 MiB,** and not above 64. With a horizon of 128 MiB, one part of 64 MiB filling and two being sent, the spool alone would take 320 MB. A request's checksum is made from the scratch file, so a disk that spoils it would get wrong bytes past the server. Each write to that file therefore has a CRC of its own.

**Reading ahead** is bounded by what a run of reads has taken so far. A fixed window would read most of a package for a correction's few pieces.

## What the tests found

- SeaweedFS keeps no metadata on a folder's marker, so after a lost answer baton took its own marker for another program's. Any empty object now does for an empty entry.
- An answer to HEAD has no body. An expired key then looks like any bad request, and gave exit code 5, not 75. A listing of the key now finds the cause.

## What a second tester found

A model that had written none of this tried it on real processes, with both servers. Each fix has a test that fails without it.

| Find | Cause | Fix |
|---|---|---|
| A sender's file named `..\..\mine` overwrote the recipient's object `mine` on SeaweedFS | The probe wrote the name to see what becomes of it. The server reads `\` as `/`, and follows the dots | Such a name is refused untried |
| `--out s3://B/master.mov` got a receipt. SeaweedFS no longer listed that object, and MinIO hid the delivery | Only keys from the package's name down were examined | No object may have the key of the prefix, or of one around it. A 403 there is passed over, since keys may reach only the prefix |
| The page sent the object `reel` for `s3://B/reel/` | It dropped the slash | It passes on what was typed |
| An update that cut an object of over 16 MiB failed for good on SeaweedFS | For an object of parts, that server compares a copy's condition with another ETag than it shows. All tested updates had small objects | No condition; the source's ETag is checked after the copy |

These held: a receive and an update of changes only, killed again and again, two requests later each time; two receives into one prefix; a send killed, with objects then replaced; a team; a revocation midway; TLS with `AWS_CA_BUNDLE`; names with `%2F`, `?`, `#` and control characters; a user's objects in a cut folder and under `reel2`; and the page in Chromium, with **Delete partial data** and **Replace them**. No key of the bucket was in a home or an error. Gateways and proxies were not tried.

The changed tests are as strict as before. `TestAURLIsNeverTakenForALocalPlace` keeps every case and adds two, and the three others only follow new signatures.

## Measurements

`go test -tags long ./internal/e2e/buckets -run - -bench . -benchtime 1x -large 2000000000 -small 12000`, three runs on a quiet machine of 32 cores, with the four cases side by side and all data in memory. A proxy delays each request by 30 ms and holds the bodies to 1 Gbit/s, with no TLS. It does not model TCP's windows. The relays are on loopback. Times are of whole commands. "Only" is the same copy as rclone's, with no relay and no encryption.

| One object of 2 GB | MinIO, MB/s | CPU-s | SeaweedFS, MB/s | CPU-s |
|---|---|---|---|---|
| `send` | 115, 115, 115 | 11.1 to 11.7 | 115, 115, 115 | 10.9 to 12.1 |
| only the read | 122 | 6.4 to 6.7 | 122 | 6.3 |
| tuned rclone's read | 118 to 119 | 6.4, 6.8, 13.4 | 118 to 119 | 6.6, 7.0, 15.8 |
| `receive` | 118, 119, 119 | 6.7 to 7.1 | 116, **102, 102** | 9.5 to 9.7 |
| only the write | 119 to 120 | 1.7 to 1.9 | 118 to 119 | 4.5 to 4.6 |
| tuned rclone's write | 123 | 7.4 to 7.5 | 122 | 7.5 to 7.6 |

| 12,000 objects of 64 KiB, a second | MinIO | SeaweedFS |
|---|---|---|
| `send` | 1,218 to 1,263 | 1,298 to 1,301 |
| only the read; tuned rclone's | 1,618 to 1,635; 1,504 to 1,556 | 1,637 to 1,650; 1,525 to 1,567 |
| `receive` | 1,521 to 1,559 | 1,143, **747, 748** |
| only the write; tuned rclone's | 1,560 to 1,570; 1,707 to 1,745 | 1,560 to 1,567; 1,553 to 1,599 |

A send read 1.001 to 1.002 times its package. The peak memory was 414 MB for a send, and 390 MB for a receive. A rerun of the 12,000 took about 2 s. The spool of a 6 TB object held 3.1 GB when its writes began to wait (`go test ./internal/files/bucket -run - -bench Scratch -benchtime 1x`); no object above 2 GB was transferred.

The stripped program grew from 37.1 to 47.3 MB, with a few other changes in between. `baton version` took 16 to 18 ms, against 11 to 12, but was timed just after the benchmark. The SDK's own initialisation takes 1.5 ms. The prototype's guess of 4.8 MB came from a program that called less of it.

## What stands in the way

- **CPU for reads** is rclone's, and not half of it. Both figures include writing the bytes to a file, and a proxy that hands them over 32 KiB at a time. No profile has split those.
- **CPU for writes** is a quarter of rclone's with CRC64NVME, and 0.6 of it with MD5, which is the difference between the two servers: 1.4 s for each GB. Signed SHA-256 bodies might be cheaper where the processor has that instruction. They were not tried.
- **A receive into SeaweedFS** lost 2.5 s with the large object and 8 s with the small ones, in two runs of three. The same write alone never did, and neither did MinIO. The receive is the first write to its bucket, so the guess is that the server makes volumes then. That was not checked.
- **A version that borrows** was not timed over a distance. Each round pays some round trips.
