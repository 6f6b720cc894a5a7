# A download limit was passed several times over on the wire
- Rows: O1
- Tests: TestALimitedSocketReadsNothingAhead
- State: a stated limit: each connection's first window, about 128 kB, still comes before the limit holds it back
- Cost: more system calls for each byte under a download limit; not measured

A model that tested the operator's tools found it. With `--download-limit 1Mbit`, one plain send brought a relay 2.8 to 6.3 Mbit/s in the worst 10 s. The rate over a long time was kept.

The limit paces what TLS reads. Beneath it, each read took all that the kernel had, to save system calls. Linux took that for a fast reader, and `ss` showed receive buffers of up to 19 MB, which the peers filled.
A socket with a limit now reads nothing ahead. A script that counted the packets then gave 1.4 to 1.6 Mbit/s in six runs. The manual now defines the limit as an average.

**Tried, and not kept.** Fixing the receive buffer at 128 kB gave 2.3 Mbit/s by itself, and 1.3 to 1.7 together with the fix. At 64 kB it gave 1.2 to 1.6.
What is left is inferred to be the windows that the kernel offers when a connection opens, and the packets' headers. Left to try: a smaller window on the listener and before each dial.
