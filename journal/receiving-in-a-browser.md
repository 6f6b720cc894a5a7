# Receiving in a browser: what it signs for, and where the time goes

A producer who installs nothing could not receive. A prototype ran the recipient's role as WebAssembly, and found three things. Go alone managed 12 MB/s. A streamed download ends cleanly for the page even if the disk is too small and no file is left. And a folder's files appear empty under their final names while they fill. [browser-links](browser-links.md) has the way through the gateway.

## What a receipt rests on

| Option | Verdict |
|---|---|
| Sign when the browser has taken the last byte | False on a full disk, in both browsers |
| Sign for a folder when every file has closed, as the prototype's report advised | Not built. The first file may close hours before the last, and nothing guards it meanwhile. Comparing times would have been a second rule, with a gap between the close and the look |
| **Read everything back, in every way of saving** | One rule. It costs a read of the package, and the checksum is the one that the program uses |

The model's stories confirm that the read is needed: a lost write and a flipped bit end with every call succeeding.

## Never overwriting, with no state

The first idea was a marker that made a folder the page's own, within which it could repair files. But the user may edit a file in that folder between two runs, and the page can't know. The rule is now that it writes only where there is no file or an empty one. A file of the right size is verified, and named if it is wrong. Resuming then needs no ledger, and the notice beside the package is only for the user.

The seeded stories found one breach: the notice itself was put in place without that last look.

The price is that a file which the disk has damaged must be moved away by hand, and that this shows only at the end of the run.

Chromium's refused names differ by system and version. So the page has only the portable rules, and asks the browser about the rest before the claim. Names that differ only in digits are asked about once.

## Speed

The prototype reached its speed with three things that this version lacks: a BLAKE3 library in JavaScript, a record layer in JavaScript, and `go:linkname` to make `crypto/tls` offer AES first. Without that trick Go picks ChaCha20, which Firefox's WebCrypto does not have.

The plain design, "Test the receiving page, and keep it from links that are not for it", has Go do all of TLS and the hashes, and WebCrypto only the pieces' AES. A profile of its one thread in Chromium, on a busy machine, gave these shares of the time that the thread was not idle:

| Work | Share | Now |
|---|---|---|
| ChaCha20 and Poly1305 of the records | 26% | on two helpers |
| BLAKE3 of the pieces | 10% | on those helpers |
| The files' two CRCs, which only an update uses | 5% | not computed |
| WebCrypto's AES, with its copy | 6% | the same |
| Sending on the WebSocket; handing bytes to the download | 7%; 5% | the same |

The helpers run the same WebAssembly module, so the page grows by nothing and there is one implementation of each algorithm. The record layer is Go, tested against `crypto/tls` with both ciphers and against every changed bit. A stream hands over all that has arrived while its last batch was away, so batches grow with the load: about 100 KB on that machine. The three changes were timed only together.

These runs had four cores of a quiet machine for the browser, 16 relays, files in memory, and a proxy of 1 Gbit/s and 100 ms. Four benchmarks ran side by side, and the gateway spoke no TLS of its own. The plain design moved 1 GB, and the helpers 3 GB, so the fixed start favours the helpers by about 5%.

| | Plain, three runs | With helpers, two runs |
|---|---|---|
| Chromium, a download: MB/s | 37, 43, 38 | 57, 66 |
| Firefox, a download | 28, 29, 30 | 51, 59 |
| Chromium, a folder of 10 MB files | 35, 39, 37 | 55, 63 |
| The busiest thread in s/GB: Chromium; Firefox | 20 to 24; 28 to 31 | 13 to 16; 10 to 13 |
| All the browser's CPU in s/GB | 32 to 38; 56 to 60 | 41 to 44; 52 to 59 |
| Peak memory in GB | 0.9 to 1.0; 1.3 to 1.4 | 1.6; 1.9 to 2.0 |

So the helpers gain about half in Chromium and nearly double Firefox, and cost memory. The goals of 106 and 75 MB/s are missed, and so is the prototype's speed. A third run of 8 GB did not end within its 190 s, set-up included. At a quarter of the speed, on the busy machine, Chromium's memory stayed between 0.75 and 1.0 GB for two minutes, so it seems to follow the rate and not the size. 40,000 files of 50 KB took 2.5 ms each, and 1.1 GB. 20 GB and 170,000 files were [run later](figures-of-format-3.md#browsers).

### What stands in the way

In Chromium the program's thread is still nearly full: 13 s/GB at 66 MB/s is 87% of it. 106 MB/s needs 9 s/GB. And 41 s/GB in all allows four cores only 98 MB/s. A byte is copied about a dozen times: it enters Go's memory from the WebSocket, goes to a helper and back as a record, to a helper again as a piece, through WebCrypto, and out to the download. The prototype's workers owned the WebSockets, so records never entered the main thread, and it hashed and decrypted a piece in one trip. Those two changes come next. Both need a seam that the role and the doors lack today.

## What was tried by hand

With real browsers on a small tmpfs: a download and a folder that fill the disk, a stop in the middle, a relay that is killed, and a tab that is closed in the middle of a folder. None signed early, and each signed on the next try. Chromium calls a full disk a quota, which the page now rewords. Firefox leaves the `.part` file of a stopped download.

In one of 25 repeats of the real browsers' test, Firefox stayed for good between the click on Save and the claim. The first guess was that the page waited for a helper or for the service worker's registration, so it now waits for neither, and replaces a main worker that does not start. That was wrong: two of the next eleven runs hung, one of them with no service worker involved. All three hangs came just after the program's worker had started workers of its own, as had the prototype's two in 46 starts. The page now starts the helpers and hands the worker their ports. Then 33 runs in a row passed, each with three saves. The fault inside Firefox was not traced.

A second tab at first failed after waiting 5 s for the first one's lock. A closed tab can hold that longer on a busy machine, so it now waits and says why.

## Left out

- A key file with which the program could take over a link that a browser has used. The sender adds a link instead.
- Safari, which was not at hand. It has no folder picker.
- A smaller program. It has 24 MB, and 5.8 MB as served, which is half a second at 100 Mbit/s. The role links the code for folders and buckets' updates, which a browser never runs.
