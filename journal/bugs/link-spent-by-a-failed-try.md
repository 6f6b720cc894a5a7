# A link was spent by a try that wrote nothing
- Rows: D7
- Scripts: link-spent-by-a-failed-try, link-spent-by-a-name-in-the-way
- Tests: its scripts
- State: partly: a destination that is too small or in the way still uses the link, and the error says so
- Cost: none

Found by a model that tested the known limits. A receive by link onto a read-only or small disk exited 5, and the link then worked on no other machine. Neither error said why.

**Cause.** The link is claimed before the destination is looked at, since only its owner may read the file list.

**Fix.** A destination that can't be written is found before the claim. Room and conflicts can't be judged without the file list, and looking at a link before its use would be a new feature.
So that error now says that the link belongs to this home, where another try works.

**Why the rest is open.** No code was tried. Record nodes give the file list's key only to a link's owner, so that nobody reads the names and the title without showing in `status`.
A look before the claim would end that. A link that carried the package's name would show it to whoever sees the link, could not be read by earlier programs, and would not tell a conflict from files that are equal.
To give a claim back is a new statement, against the rule that one home alone can ever have had the list. The link still works in the same home with another `--out`, and the sender can replace it.

**No fix keeps the other promises.** Whether a folder is in the way depends on the package's names, sizes and bytes: equal files are no conflict. Any check that can answer before the claim, for a folder of the caller's choice, answers guesses about those to one who never shows in `status`.
A check that knows none of them must refuse every folder that is not empty, such as Downloads. The size alone could go into the link, but the released programs decode a link strictly, and would refuse every new one.
