# A deputy's removal writes nothing in the sender's name

## The problem

Votes never expire, so a removed deputy may still publish an edit that she had begun. At f6dab36, `deputy remove` outranked such an edit by signing, with the sender's key, whatever was in effect. Those statements were no decisions, so they needed marks, and the marks posed as revocations of ids that nobody has. Every reader had to see through that, and a recipient's slice could not. Thirteen regression scripts came from this one choice, and two were still open: [a recipient saw an `expire` that nobody ran](bugs/restatement-taken-for-a-decision.md), and [an old `revoke` barred nobody](bugs/late-revoke-of-an-overruled-newcomer.md).

It bought little. A deputy who holds a quorum's votes could as well have published before her removal.

## The rules

1. `deputy remove` ends her rights, and names each edit of hers that may have its votes and would change something. It exits 1 until the sender has outranked each with a plain `add`, `revoke` or `expire`, or the delivery has ended. It prints those commands.
2. Once a removal is settled, she can never cancel a delivery to which she was appointed before it. Every node reads that from her deputation's history and the appointment's date, whoever was down. She can't be named again until the removal is settled.

| Change | What it gains by itself | What it costs |
|---|---|---|
| Rule 1 | Each statement is its author's decision. No mark is written, and no line is overruled | One more command, after a deputy's edit has failed halfway or is between its vote and its write |
| Rule 2 | A [dead cancel](bugs/renamed-deputys-dead-cancel.md) stays dead, with no stand-in that takes one of the member's 200 places | A deputy who is named again can't cancel the older deliveries, even if she never began to. She keeps `expire` |
| No call about her last edit | Nothing overrules a finished write, so she no longer waits up to a minute for the removal. One call and three files are gone | `revoke` and `cancel` by a deputy read the versions once more, before the write. The expiry in her last status is an estimate |

The reader of f6dab36's marks and restatements stays, in `record/restatement.go`.

## What the search found

The rules were only reasoned, by a model that reviewed the design. A model then built them, with `TestSearchOfRemovals`. In it a deputy gathers votes from random nodes, one node adds its vote in secret, nodes restart or are down, and the sender runs the real commands and picks among the offered decisions. It checks that the removal signs nothing in the delivery, that the decisions end it, and that her kept votes then change no access or term. `TestNoEditThatARemovalRulesOutGetsAQuorum` checks the counting for five and seven nodes.

| Found by | What was wrong | The change |
|---|---|---|
| The search, seed 13 | A cancel with one vote is harmless, but nodes hid it only once the removal was settled. Until then it blocked the very `add` or `expire` that the removal waited for | A node lets the sender's own edits pass a removed deputy's cancel. The sender's command first checks that the cancel can't have its votes |
| The search, seed 34 | Two votes of five were ruled out by one quorum and not by the next, so an offered command failed | The client hears the nodes beyond the quorum too, while anything is at stake |
| Reading | A plain `add` did nothing about her second naming of a present recipient, which replaces that recipient's keys | `add` names such a recipient again |
| Reading | f6dab36 gave the removal to one quorum, and took the list of her edits from another. Of seven nodes with two liars, those two and the voters need share no honest node | Each node is given the removal and asked in one step |
| Reading | A send's own namings have the lowest number, so her revocation of someone whom the send has yet to name would hold | That counts as at stake until the send has named its recipients |
| Reading | A send knows the nodes' time only to a second, so a new appointment could seem older than the removal before it | An appointment is never dated before her deputation |

The search passes its 60 seeds. It fails at the first if her edits of present recipients are not named, and also without the second rule.

One slip of mine passed every test of the record nodes alone: a node crashed when a naming came with its offer. The tests of whole networks showed it at the first send.

## Options that lost

- **Settle the cancels first, and the other edits later.** That needs a second flag in a deputation, which released programs would reject. With the one flag, `deputy list` could no longer show an unfinished removal.
- **Hide her cancel as soon as she is removed.** An `add` would then succeed in a delivery that she can still cancel.
- **Delete the send's last look for revocations,** which was there for old programs. A deputy who is removed just after her `revoke` can't see a correction that has begun meanwhile, and that look carries her revocation over. It stays.

## Limits

- If an earlier release named her again during an unsettled removal, a cancel of hers that has its votes is no longer shown as begun. Nodes now refuse such a naming, but one node that has missed the removal can still take it from an old program.
- If the nodes' clocks differ, an appointment just before a removal may seem to follow it. [`deputy add` now makes up for that](bugs/appointment-dated-after-the-removal.md).
- A removed deputy's `revoke` exits 1 if it could not reach a correction that she had seen under way. That answer is true, and tells her what to ask of the sender.

## `Vacancy` and `WholeTeam`

[Format 3](format-3.md) has a field for this. In a delivery of format 2, a `revoke` still writes these two ids of nobody, to say whether it meant a house or only its people. A `revoke` statement is an array, so it can take no optional field, and f6dab36 refuses a whole record that has a statement of an unknown kind. This design for format 2 was only reasoned, and not built:

- Add a voted statement `scope`, which holds the delivery, a revocation's seq, a house's name, and whether the house or only its people are meant. It counts toward the limit on revocations, and a deputy may sign it.
- No slice has it, as no slice has the two ids, so recipients see no change.
- A sender or deputy with f6dab36 would refuse the record. Nodes must tell such a reader to upgrade, as they do a program that knows no deputies. Leaving the statement out of that reader's view would be safe too, since both facts only lift bars, but the view's digest and proofs would then differ by reader.
- Record nodes upgrade first. `TeamRevoked`, `LinkRevoked` and `RevokedAlone` read both forms.

## What a second model found

A model that had written none of this tested it on real processes. It froze a deputy's `add` and `revoke` at ten moments each, removed her, made the first decision, and let her go on. It did that with three record nodes replaced, with a node restored from an old disk and another dead, with seven nodes of which two were down, and with a deputy of f6dab36. In none of the 80 cases did the recipients change after the removal had succeeded. Only eight of them froze her between the votes and her write. Edits with three votes of five were tried on teams, links, corrections and mixed releases. The profiles `contest` and `epochs` of `promise-check` and two seeds of `batonlab faults` broke no rule.

| What was wrong | What was done |
|---|---|
| For her begun revocation of a link that had lapsed, the offered `add` issued a new link with no passphrase and no time limit | The command now carries the link's terms |
| With one node paused, a cancel with two votes was said to last until the delivery ended, and `baton cancel` was offered. The removal succeeded once that node answered | The text says how many nodes did not answer, and to repeat the removal first |
| Nothing on the screen said that a decision counts for later versions | The hint and the page say so |
| The first decision is not always harmless. It is a `cancel` or her own `revoke` where nothing else outranks her edit, and an `add` lifts another version's bar | Scripts should leave the decision to a person |
| A deputy on f6dab36 who is removed between her write and her last read asks the deleted call, and waits until her `--timeout`. She is told that the nodes are too old | Open. Her change is on record, and the cure is to upgrade her program |
| On record nodes of f6dab36, a cancel with one vote blocked `add` again once she was named again | Upgrade the record nodes first |
| The offered `add` fails for a recipient whose invite is withdrawn | The second decision works, and takes nothing from someone who can't receive |
