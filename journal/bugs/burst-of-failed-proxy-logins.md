# A proxy could see a burst of failed logins
- Rows: E4 (K26)
- Scripts: lapsed-proxy-password-fails-in-a-burst, short-login-outage-stalls-for-half-an-hour, slow-proxy-with-a-password-stalls-a-send, proxy-password-lapses-within-a-burst
- Tests: TestARushOfConnectionsSparesAPasswordThatHasLapsed, TestARushOfConnectionsWaitsForOneAnswerAtMost
- State: partly: a password that lapses within one round trip of a burst's start, or is refused only after 2 s, still fails for the whole burst
- Cost: behind a proxy with a password, a connection that finds three others being opened waits for one acceptance, and at most 2 s

A model found it by reading the journal, which admitted what the changelog called fixed. In the test, a password that lapsed while 50 connections were being opened failed 50 times.

**Cause.** Once the proxy had accepted a password, any number of requests could carry it at once. And any tunnel counted as acceptance, even one for which the proxy asks no login, so the pauses began anew.

**The fix that was undone.** At most four requests are in doubt. A request stops being so when it is answered, or when a later one is accepted. Together with the failures of the last half hour they are never more than nine. Failures are forgotten sooner only if an address that was refused is let through.

The proposed fix, to let one connection go first after a refusal, was there already: the burst comes before the first refusal is heard. I considered trusting a password for a second after each acceptance, which costs no speed, but bounds nothing. A plain limit would let dials to dead nodes take every place, so the last place is kept for an address that has answered before.

My first fix allowed six requests in doubt. A model that tested it refused the right password for 90 s. The burst left only three tries, so the send then waited half an hour. Four leave one for every pause.

**Why it was undone.** It made every connection behind such a proxy wait its turn: 400 MB among 90 relays took 11 s to send and 19 s to receive, against 6 s each. The next tester used a proxy that takes a second for each tunnel, and a send among 60 relays then never collected its receipts. That needs no fault, so it was worse than the burst. The wait probably counted against the calls' own time limits, which a new attempt must avoid.

**The fix that stands.** Three requests try the password, and the first acceptance lets all go that were waiting for it. So a burst costs one more round trip to the proxy, however large it is. A request that has heard nothing for 2 s goes too, since the three may be for nodes that are down. In the script 4 logins now fail, and the slow proxy's three sends end within 10 s. In the Go test it is 3, where it was 60.

**What is left.** Every request under way may fail. So fewer than ten failures in every case need fewer than ten requests under way, which was the fix that was undone. Now the password must lapse between an acceptance and the requests that it lets go. An acceptance for an address that needs no login counts like any other, since nothing in the answer tells them apart.
