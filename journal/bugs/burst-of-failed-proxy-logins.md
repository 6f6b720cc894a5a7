# A proxy could see a burst of failed logins
- Rows: E4 (K26)
- Scripts: short-login-outage-stalls-for-half-an-hour
- Tests: TestAPasswordThatLapsesFailsTooSeldomToLockAnAccount, TestNodesThatAreDownDoNotHoldUpALoginThatWorks, TestABurstOfRefusalsLeavesTheLaterTries
- State: mended within one process. Each new command still tries once, and a request that is given up before its answer is not counted
- Cost: behind a proxy with a password, three or four connections open in each round trip, so a large transfer reaches its speed later. In one run with 90 relays and 0.2 s for each tunnel, 400 MB took 11 s to send and 19 s to receive, against 6 s each with no password. Three requests in a row for silent nodes can delay one for a new address by up to 10 s

A model found it by reading the journal, which admitted what the changelog called fixed. In the test, a password that lapsed while 50 connections were being opened failed 50 times.

**Cause.** Once the proxy had accepted a password, any number of requests could carry it at once. And any tunnel counted as acceptance, even one for which the proxy asks no login, so the pauses began anew.

**Fix.** At most four requests are in doubt. A request stops being so when it is answered, or when a later one is accepted. Together with the failures of the last half hour they are never more than nine. Failures are forgotten sooner only if an address that was refused is let through.

The proposed fix, to let one connection go first after a refusal, was there already: the burst comes before the first refusal is heard. I considered trusting a password for a second after each acceptance, which costs no speed, but bounds nothing. A plain limit would let dials to dead nodes take every place, so the last place is kept for an address that has answered before.

My first fix allowed six requests in doubt. A model that tested it refused the right password for 90 s. The burst left only three tries, so the send then waited half an hour. Four leave one for every pause.
