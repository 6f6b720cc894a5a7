# Taking the last member out of a group stops a watch for all its senders
- Rows: none (found after bb3da490)
- Scripts: emptied-group-stops-the-whole-watch
- Tests: none
- State: open
- Cost: none

A model found it as a tester, and this is its note.

**Harm:** hang, though a loud one (`blocked` comes). Plain use. **Promise:** U10; "Changes to contacts and groups need no restart".

**Steps.** `watch --from @clients,carol` runs. A job ends: `group remove clients alice`. She was the last member, so the group is deleted. The watch warns 'there is no group "clients"', and receives from nobody, also not from carol. An empty group can't be made, so only a dummy member or another command line ends it.
From reading: `--requests` stops too, a running download is cut off (`checkTrust`), no lease is held meanwhile, and `contact remove` of one member of the group does the same.

**Cause.** `home/groups.go`, `RemoveMembers`, deletes an emptied group. `role/watch/look.go`, `look`, wants nothing once `Trusted` fails. That rule is right for a send, where a missing name drops a recipient. For trust, a missing name only trusts fewer.

**Rule.** A running watch warns of a name that is gone, and goes on with the others.
