# `heal` refused a deputy or the right files, and gave advice that could not work
- Rows: C5 of the list at bb3da490
- Scripts: none
- Tests: TestADeputyHealsThoughNamedAndAlsoALenderThatHasEnded, TestTheOnlyEntryOfANamedPackageHealsItUnderAnyName, TestARecipientHealsChangesWhoseRecipeIsLost
- State: mended
- Cost: a recipient's home keeps the recipe of a `--changes-only` version

A model found all four with scripts.

| What | Cause | Fix |
|---|---|---|
| A deputy who is also named was told that she had not collected the key | Her line as a recipient came first | She heals by her appointment, unless that line has the key |
| She was told to heal a lender, which then refused her | The check for the key refused every ended delivery | A deputy may heal one that is only lent |
| The very path that was sent with `--name` exited 4 | One name decided whether it is the package or its only entry | Both readings are tried |
| A recipient was told to ask a recipient | No recipient kept the recipe | One without keys is kept. Otherwise the advice names only the sender's home |

**Left.** A recipient still can't heal borrowed lots, or a stripe with no lot left.
