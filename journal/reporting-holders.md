# A recipient reports a holder only on evidence

## The problem

A report makes a delivery `short`, and orders one more copy of each of the holder's lots. In a run on 400 real relays, 143 of 283 reported holders never had a fault, and only 14 were liars. And a receive that waited for ten lost lots reported their former holders, which then served it everything after the sender's healing.

A model found two causes by reading the rule, and reproduced both in the engine's model. Which of them made the 143 reports is not known.

1. Any refusal counted, even an honest "I don't have it". A recipient asks the holders of the handoff for as long as it waits, whatever they have lost or trimmed since.
2. Silence counted at any scan that found bytes owed. The scheduler takes a request back from a slow holder within a moment, so four short waits in two minutes made a report, though the holder never had its turn.

## The rule

A report needs evidence that the holder keeps back what the keepers count on. Each kind needs four failures over the keepers' grace of two minutes, with nothing served in between.

| The holder | It is reported |
|---|---|
| puts requests off, as busy or with any other excuse | as before |
| says that it lacks a lot, or that the lot is damaged | only if the keepers still list it for that lot when asked two minutes after its first such answer |
| can't be reached, or hangs up on its first request | as before |
| answers pings and sends no bytes | only after a request that was not taken back has stalled, which takes 30 s or more, [on a connection that still works](last-percent.md#a-stall-is-not-always-the-holders-fault) |
| sends wrong bytes | as before |

To get that request, the scheduler stops cancelling at a holder that has been in doubt for a minute, until it sends a byte. Other holders are still asked, so nobody waits. A slow holder then sends what it was asked for, which wastes at most its windows.

## Options that lost

Neither was built.

- **Never count "I don't have it".** A liar would give that answer to every recipient and pass every audit. Asking the holder what it claims fails in the same way, since it can tell recipients from keepers.
- **A test download on a connection of its own before each report.** It is outside the machine, so no seeded test reaches it, and a liar can tell it from a true download.

## Tests and limits

TestAHolderIsReportedOnlyIfItKeepsBackWhatTheKeepersCountOn pairs five faults with a holder that is slow or has lost its lots. With the two new conditions taken out, 30 of its 40 seeds fail. Its first run found a holder that hung up on every request and was never reported, since its answers to pings kept it from counting as down.

A sound holder that says "busy" for two minutes on end is still reported, since a liar says the same. So is one that this recipient alone can't reach. A liar that serves one piece every two minutes is not. The run on 400 relays was not repeated.

## A second look

A model that wrote none of this tested it, in the engine's model only.

**A sound holder was still reported** if it lacked its lots and took 2 s or more to say so, in 9 of 12 seeds. Its flow moved no bytes and always owed some, which counted as a stall. A stall now needs one request that has waited 30 s (TestALateRefusalCountsLikeAPromptOne).

**We expected a liar to escape** by refusing each request just before it stalls, once another holder has been asked. That was a wrong guess. With delays of 2 to 28 s, on lines of 1 to 100 Mbit/s, enough of its refusals counted in every download that lasted long enough. Code that counted the other refusals changed no result, and was removed.

**"Busy" for two minutes still makes a report.** By the code, a crowd alone hardly causes that answer: requests wait their turn, and are refused only once 49,152 are waiting, which is 48 for each connection that a relay keeps. A relay also says it while it drains on the last of its monthly limit, and then it does refuse users. A holder with more callers than connections may be reported as unreachable. Each of these serves that recipient nothing for two minutes, and the work that follows ends at one more copy of each lot, however large the crowd. Excusing the answer would give every liar a way out. No crowd of that size was run.
