# Dropping surplus copies

The problem: only a release deleted a lot. One region's pause of 40 minutes brought the disks from 3.4 to 4.6 times the packages, and repeated pauses to 6.5.
Yet a returning holder's copy saves the next repair, so dropping it at once would waste link. [Custody](../docs/design/custody.md#surplus-copies) has the rule.

It deletes signed data, so the model came first (`core/placement/surplus_test.go`). It has one lot and up to four holders, all full. Each may at any step
hear one other prove the lot, judge with the real function on any roster, crash, or be given the lot again. One may lose its placement in a crash. All
choices of placed holders are explored: 840,000 states in eight settings, in about 2 s.

## The rule as designed loses data

The design was: audit k others whose copies count, all of higher rank unless one's own copy doesn't count; withdraw; delete ten minutes later.
The exception breaks the order. Let A outrank B, with B placed and A not. On A's roster A has dropped out of the window, so it may rely on B. On B's roster it has not, so B may
rely on A. Both delete.

| Rule | Files may fall below k | Claims may fall below k |
|---|---|---|
| As designed | yes | yes |
| That, with a second audit before deleting | no | yes |
| One order for all, placed copies first, and one audit | if a holder loses its placement | likewise |
| Two audits and no order | no | yes: all withdraw at once, and keepers mend a whole lot |
| **That order, and two audits** | **no** | only if a holder loses its placement, and for one round |

The second audit is what makes it safe: of those who delete, the last to withdraw has heard k others that had not. It also covers a witness that dies in the
ten minutes. The order is what keeps the others from withdrawing too. The model also catches reusing the first proofs, proving a withdrawn lot, and counting relays for volunteers.

Withdrawal lives in memory alone. Storing it would save a round after a restart, and add a way to delete on old proofs.

## What else had to change

- **Keepers took a withdrawal for a failing disk**, and audited each of the holder's other lots twice: 16 reads for each lot that it holds, over eight keepers. Now
  a lot that stays whole without the holder raises no doubt.
- **A full relay with no surplus would look up every delivery for ever.** It asks only for its own lots, and stops a round after 16 deliveries with none.
- **The checker** allows a drop only where k other volunteers have the lot, and the relay can have been 85% full. It knows no ranks. The seeded host still allows none, since trimming is no part of the machines.

Not solved: a relay that is bound by its uplink never fills its disk, so its surplus stays and counts against its room. Those who come before a holder may be colluders, but only
where they would count anyway.

## The rules in detail

As they stood at commit 324d351. The manual has the outline, and the code has the present numbers.

Copies beyond k arise when a holder returns, when a sender's spare and its slow holder both sign, and when newcomers push a holder out of its window.
They save later repair, so they stay until a relay is over 85% full. Unless [most volunteers of a large network have space](months.md#repair-where-leavers-return), it then looks for its own, every 10 minutes:

1. It has k other volunteers prove the lot under its own nonce. Their copies must count, be within their shares, and come before its own:
   placed copies first, then by rank. One must be reachable.
2. It withdraws the lot from its record, and goes on serving it.
3. Ten minutes later it repeats step 1, and deletes the lot or claims it again. After a restart it claims it again.

The order is the same on every roster, so the first k stay even when all trim at once. `TestTrimmingLeavesKCopies` checks every
interleaving of four holders. Deliveries of format 1 are never trimmed.
