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

## A first reading by a newcomer

A model that had not seen the code read the README and the nine users' pages. It then ran their commands on a local network as a house, a coordinator, a volunteer and an operator. It used Chromium, a Squid with a login, a mail server with STARTTLS, an HTTPS webhook that checked the signatures, and the Debian package in a throwaway root.

| Found and fixed | Count | Example |
|---|---|---|
| Passages that it had to read twice | 35 | "a node whose data root has written", where root is the user |
| Missing steps | 10 | The guide added one contact and then used three. |
| Differences between a page and the program | 4 | The README said to use one invite on four servers, and `relay init` warned "use this invite for one relay only". |

A comparison with the earlier guide, files page and section on backups showed rules that the rewrite had cut instead of moving. Those for `restore`, **Edit**, recipient lists and syncing are back.

A house still sees a correction without a title until it opens it, because lists fetch titles only from contacts. The pages now say so.

These steps were not run: `ascmhl`, signing with real certificates, starting a unit under systemd, the SSH tunnel, the container, and all that needs a Mac or a desktop. The released Windows program could not receive under Wine 8, which lacks the call that it uses to delete files.

## A second reading

Another model that had not seen the code followed the README and the pages for a house, a coordinator and a volunteer on a local network. It received by a link in Chromium, and ran the other steps as commands. It then read the other six pages, and compared the pages on scripting, corrections, security and operating with their text at commit d6f08b78. All that it counted is fixed.

| Page | Passages to decode | Missing steps | Differences from the program | Facts put back |
|---|---|---|---|---|
| README.md | 3 | 1 | 0 | 0 |
| receive.md | 1 | 2 | 0 | 0 |
| guide.md | 4 | 2 | 2 | 0 |
| volunteers.md | 8 | 2 | 0 | 7 |
| reference.md | 10 | 1 | 0 | 0 |
| operators.md | 7 | 0 | 2 | 13 |
| files.md | 5 | 0 | 0 | 0 |
| versions.md | 4 | 0 | 1 | 10 |
| scripting.md | 6 | 0 | 0 | 1 |
| security.md | 1 | 0 | 0 | 2 |
| In all | 49 | 8 | 5 | 33 |

The worst fault came from making a sentence simpler. The rewrite had replaced "four of five, or six of seven" by "a quorum", which is five of seven. A new network of seven did not answer with five nodes running, and did with six. The security page had also lost the rule that cancelled data stays while a later version borrows it.

Most facts that were put back rest on the earlier text, and were not tried again. The relay ran only with `--outbound-only`. The service, the container, a proxy and the coordinator's buttons were not tried in this reading.
