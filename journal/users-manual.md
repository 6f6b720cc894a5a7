# A page of the manual for each reader

## The problem

A model's review of the manual found sentences that a newcomer could not decode. One guide of 5,900 words served houses and coordinators alike, and mixed the usual steps with every special case. Volunteers shared a page of 5,000 words with operators, and learned what a relay costs only after the commands that start it. No page said how large a network has to be.

## The options

| Option | Result |
|---|---|
| Limit the number of words | Tried earlier. The rules stayed and the nouns went, which made the sentences obscure. |
| Reword every rule in place | Not tried. Plain sentences are longer, and a house would still have to search a long guide. |
| One page for each reader, and a reference for special cases | Chosen. A house reads about 300 words, a coordinator 1,300 and a volunteer 1,900. |

The users' pages in all became only a little shorter. What was saved on repetition and internal detail went into naming things and defining words.

## How many volunteers a master needs

The README's table comes from the admission rules, in `TestVolunteersForTwoTerabytes`. The figure of 27 was also checked on real processes at a thousandth of the size. With `baton dev up --capacity 300MB`, 26 relays refused 2 GB ("need 6.6 GB, and its relays can keep 6.4 GB for one user"), and 27 admitted it. That run tests the rule for space, not the rule for upload speed.

The first guess for large servers was four, because a delivery must still fit when the largest volunteer has left. That was wrong: with exactly as many volunteers as copies, admission leaves that rule out, so three are enough. The README still advises four, since three have nowhere to put a replacement copy.

## What a relay costs

The monthly traffic is the estimate that `relay init` prints, and the CPU is that traffic times the measured CPU for each GB. No relay has run for a month, and no power was measured.

The idle memory and traffic come from one sample of two minutes, on a busy machine with five relays and two deliveries of 105 MB. The relay had 39 MB resident, used 0.16% of a core, and counted 693 kB of traffic, which is 15 GB a month.

## What the tests miss

The tests check that each flag and button in the users' pages exists, but not that it is where the page says. A draft told a house to click "Receive" for a correction, where the button says "Receive all". Only following the steps in Chromium showed that.
