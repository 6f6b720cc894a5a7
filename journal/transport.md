# Transport

## The problem

Each byte crosses TLS 4.3 times: once from the sender with parity, twice between holders, once to the
recipient. The goal is a third of the CPU of a peer that uses no TLS at all.

## Choices

HTTP/1.1 over TLS 1.3 came with the starting design, which measured it at 1.1 to 1.4 CPU-seconds a GB
against 1.9 to 2.8 for libp2p and 5 to 8.5 for QUIC. I did not measure those again.

- **The id is in the certificate.** An id hashes two keys, and the second has 1,216 bytes. It hashes that
  key's hash instead, so 64 bytes prove an id, in a certificate or a signed message, with no lookup.
- **Connections are pooled by id and address together.** Pooled by address alone, a connection to a relay
  that was replaced at the same address would be reused for the wrong key.
- **TLS records are gathered.** Go writes each 16 KiB record with a system call of its own. A wrapper
  below TLS gathers 256 KiB. I have no figure without it.
- **Small writes pass the rate limit's queue.** Otherwise a probe waits behind every piece in flight, and a
  relay with a full link looks dead.
- **X25519 alone.** The hybrid exchange adds 2.3 KB to each of hundreds of handshakes, and protects only
  metadata, since keys are wrapped with ML-KEM.

## Where the CPU goes

One core moving 1 MiB pieces through both ends got 580 to 660 MB/s on a shared Xeon, or about 1.6
CPU-seconds a GB: AES-GCM 42%, system calls 27%, copies 18%. That machine runs GCM at about 3 GB/s, not
the 5.5 of the design's.

The whole job, 2 GiB through six relays that pulled from each other, on a quiet 8-core EPYC:

| Part | CPU-seconds |
|---|---|
| AES-GCM | 8.7 |
| Kernel TCP | 5.7 |
| BLAKE3 | 3.9 |
| First touch of memory | 3.7 |
| Copies | 3.2 |
| File I/O | 2.4 |
| Ed25519, CRC, Reed-Solomon | 2.7 |
| Per message: net/http, scheduler, allocation, CBOR | 14.4 |
| All | 44.7 |

I expected the cost to be in copies. It was in messages, and I blamed the holders' polls for have-lists.
That was wrong too: [pushing pieces](swarm.md) removed most polls and saved only 5%. The requests for the
pieces themselves cost [nearly 1 ms each](geometry.md).

## Not taken

- **Kernel TLS** would spare two copies and use wider AES instructions. The test machines' kernel is
  built without it, and Go doesn't export the keys.
- **Pieces outside TLS.** They are ciphertext and checked by hash, so it would be safe from tampering and
  save about a third of the CPU. But anyone on the wire could then follow one piece from sender to
  recipient, and keep it.
- **Feeding BLAKE3 more at once.** 16 KiB at a time ran at 3.6 to 3.9 GB/s, 64 KiB at 3.9, and 112 KiB at
  2.1, where the library starts goroutines.
