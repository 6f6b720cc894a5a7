# Who has which version

## The problem

A stranger uses the link "Q Lab" of version 1. The sender revokes him in version 2, and issues a new link of that name, whose owner signs for version 3. At f6dab36 a model then got three answers on the three versions' pages:

| Page of | Version 1 | Version 3 |
|---|---|---|
| version 1 | Nobody | Q Lab, Q Lab |
| version 2 | Q Lab | Q Lab |
| version 3 | Nobody | Q Lab |

The CSV of version 1 said that the stranger's key had version 3. The code began from the lines of the version in view, and matched other versions' receipts to them by name, unless one of two versions revoked one of the two keys. A revocation in a third version escaped that guess.

## Options

| Option | Result |
|---|---|
| Look for revocations in every version | Mends this story. A stranger whom nobody has noticed yet would still get the house's receipt. Not built. |
| **Go by keys, and use names only as labels** | No guess is left, and the answer does not depend on the version in view. |

`series.Signers` lists each key with the latest version that it has signed for. `status`, the page and the report show that one list, and a line's `has_version` is that of its id.

## What follows from it

- An unused link of version 1 no longer takes the version of a later link of its name. That link's owner is among `others`.
- Members of one team can have different versions, so each is shown, as "Sound (bob)". Two keys with one label get the start of their ids.
- A team's line has one member's id. While the team is waiting, any member could stand for it, so the one with the latest version does. Otherwise the CSV would show no version for a house that has one.
- A signer is marked as revoked if the version that it has revokes it, or the last one that names it. A version that is still being uploaded does not count, because the earlier versions don't point to it yet, and their pages would differ.

## The house's name

A link's owner is named in later versions as a team of one, under the link's name. The log knew only the names of links and contacts, so it showed a bare id there. It now uses a team's name where that stands for one key, or where the key has no other name. The page shows such a line as the link that it was. Its **Reissue** takes the terms of the earlier version's link, so a passphrase is not dropped.

## Tests

`TestEveryVersionCreditsEachKeyWithWhatItHasSignedFor` draws 500 series in which two names are reused for links and teams. It fails when a link is credited by name. `TestThePageTellsTheKeysBehindOneNameApart` plays the stories in Chromium.
