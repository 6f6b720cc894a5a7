# Revoking a link's owner bars the house's other members
- Rows: new
- Scripts: leaver-who-used-a-link-takes-the-team, leavers-earlier-link-stays-open-unsaid
- Tests: TestAHouseWithOtherMembersOutlastsItsLinksOwner
- State: mended
- Cost: one more statement for such a revocation

Found by a model that tested [the fix for teams](leaver-took-the-team.md), which caused it. Bob uses North's link, and Erin joins North in version 3. Revoking only Bob, in the link's version too, leaves Erin out of version 4, with a warning.

Revoking a link's owner counts as revoking the house, so that the house gets no new link unasked. That rule did not look whether the house had other members by then.

**Fix.** `revoke` now looks. If the house is not named, and a later version has a member for it who never used its link, the revocation gets the mark that says that only the person was meant. A link can now have that mark too.
Mending only the team of one would have passed the script. But `revoke` then advises revoking Bob in the link's own version, which would have barred the house again.

Every doubt still falls on the side of refusing. The house is barred if a later version has an unused link for it, since the leaver may have that link. Commit 9f0f77b ignores the mark.

That fix looked for the house's unused links only in later versions. A model that tested it gave the leaver an unused link to an earlier one, and `revoke` no longer warned of it. All versions now count.
