# Why each weakened promise stands, or was mended

A model compared the promises of commits b613c1b and 9f0f77b. It found 30 that were weakened or newly limited, W1 to W30, and 21 caveats that excuse a loss, a leak or a wrong result.
A weaker promise is no fix, so each was looked at again. The [index of bugs](bugs/README.md) has the state of the rows that are named here.

## Treated as bugs

| Caveat | Row |
|---|---|
| A revocation in a correction's last seconds, in another home, after a move, or for an earlier release's send (W8) | B1, B6 and their siblings |
| After three reads only sizes and times counted (W3) | A11 |
| An update replaced an edited file, or one of the user's own | A1 |
| A `**/` pattern through a symlink stopped excluding (W11) | B7 |
| A cancelled version's data stays while it is borrowed (W4) | B13 |
| `safe` with holders that serve nobody (W1, W2) | C6 |
| A cheat's extra space, and a recipient who uses up a relay's month (W26) | B11 |
| Large offers are passed, and a relay stays above a lowered capacity (W26, W27) | E4 |
| A small network slows from 150 sends (W28) | D3 |
| Three sentences on the page were gone (W24) | They are back. Browser tests had kept the behaviour |
| Windows' last rename could replace a file | [E6](bugs/windows-rename-replaces.md) |

## Left as they are

| Ids or caveat | Why it stands |
|---|---|
| W1, W2: `safe` does not mean that every byte was read | No query can read terabytes. The old sentence was false, and each verdict now says what it checked |
| W3: a receive does not read every file back | Each byte is verified before it is written, and synced. A file is read back unless the system shows that nobody else wrote to it. What is left is a disk that lies, which can as well do so after any read |
| A write that moves no time, on a drive without change times; a write on a share that pauses during both reads (W14) | Nothing on such a drive shows it |
| W5: a change of nodes waits for four of five | With three, one liar and one old disk could lose a write. The old promise was false |
| W6, W7, W11, W13, W23 | A guess became a refusal, or a call was removed. Nothing is lost, and the changelog has each step |
| W9: data stays after a download | It keeps data from being deleted under another download |
| W10: the report lists the files | Its maker chooses who reads it |
| W12: about 40 system names are skipped | Each skip is named in a warning. Trash folders and snapshots hold files that the sender has deleted, so sending them is the worse mistake. An option to include them would be a feature |
| W15: on Windows, partial data has the destination's permissions | So have the finished files |
| W16: a middle relay can aim handshakes; W30: nodes see who is whose deputy | Inherent in hole punching, and in nodes that enforce a deputy's rights. No content is shown |
| W17: an unused link shows the file list without a trace; a deputy reads without one | Whoever has the link could take the files themselves, and a deputy is named in order to read. A record of looks would be a feature, and one lying node could leave it out |
| W18: a failed check before a link is used is not recorded | Recording it would use the link |
| W19, W20: less is admitted | Both protect confirmed data |
| W21, W22, W25, W29 | Upgrade steps, figures and limits of platforms. exFAT under macOS has no call that flushes the drive |
| A revocation does not follow a copy of the files | A home can't tell a copy from new work without reading all that it ever sent |
| A former deputy's links work until they are revoked | `deputy remove` lists them. Revoking them unasked could end the wait for a good house, and so delete its data |
| An rclone mount outside Linux | It can't be recognised there, so the files are read again under their final names |
| Format 1's privacy; stolen retired keys with a liar; `--rescue` | The first lies in signed bytes, and the others exceed the tolerated faults |
| W27: the download limit is an average | A peer's first window arrives before any receiver can hold it back |
