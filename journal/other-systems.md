# What baton assumed about other systems

A model compared the code with the documentation and sources of ZFS, macOS and Windows, and found places where they disagree.
No real Mac, Windows machine, ZFS pool or exFAT drive was at hand, so each part says what ran. Wine 8 needs a stand-in for `ProcessPrng`, and Go's own fallback for deleting files.

## ZFS refuses to reserve a file that fits

ZFS reserves nothing. It compares the whole length, plus a margin, with the free space. So a file that had filled over half of the pool could never resume.

| Option | Why not |
|---|---|
| Don't reserve on ZFS | misses ZFS behind NFS |
| Don't reserve a file that an earlier run began | misses a new file that fits, but not with the margin |
| **Ignore "full" from the reservation** | chosen. The space is checked before the download, and a write tells the rest |

If another program fills the disk meanwhile, the receive now fails at a write instead of at the reservation. Nothing that arrived is lost.
**Ran:** a Go test on a mock of ZFS's rule, for a new file and a resumed one.

## exFAT on macOS has no full sync

Go's `File.Sync` asks for `F_FULLFSYNC`, and falls back only on `ENOTSUP`. The exFAT driver of macOS 13 says `ENOTTY` (restic's issue 4016), and FUSE says `EINVAL` (macFUSE's issue 79).
Ignoring the error would sync nothing. `disk.Sync` uses plain `fsync` after those errors and no others, because a second sync after a failed write would succeed. Files, folders, lots, hash lists and a relay's meter all use it.
A record node's database syncs through its library, so it still can't lie on such a drive.

**Ran:** a Go test of the rule. Also four relays, a send and a receive with a hash list, on Linux, with a build whose `File.Sync` always gave `ENOTTY`. The macOS build is only compiled.

## Links on Windows

Windows can't follow a link whose target has `/`, and Go's `Root.Symlink` keeps them (Go's issue 80073). It also has one kind of link for folders and one for files, and Go found no folder behind `..`.
baton turned the slashes back when it checked a link, so it signed for broken ones.

Asking the disk for the kind fails for a link to a link that is yet to be made, and for a folder that `--only` left out. Asking about a target outside the package would let a sender make the recipient's computer log in to any server.
So the kind comes from the listing. The check now compares the target as it is stored, and the kind. A link to a folder outside the package stays a link for a file.

**Ran:** the choice of kind, in a Go test on Linux. The Windows calls are only compiled, since Wine 8 makes no links.

## Private files on Windows

Go ignores the modes 0600 and 0700 there, so a key outside the user's profile had its folder's rights.
`disk.System` now creates such files and folders with rights of their own: the user, the owner, the administrators and the system.
They are given in the call that creates the file, since a handle that was opened before a later change would keep its access. What exists already keeps its rights.

Partial data keeps the destination's rights, on purpose. A rename does not change rights on Windows, so a package from a private folder would arrive closed to the recipient's colleagues.
Resetting up to two million entries after the rename would add a step that a kill can cut short, and that no test here could try. Whoever can read the partial data can read the finished files too, and the files are read back under their final name.

**Ran:** a Go test under Wine, in which private files lack the right for Everyone that their neighbours inherit. Wine maps rights to Unix modes, so that shows the calls, not NTFS's enforcement.

## The cache on Windows

An unbuffered open drops a file's cache only if no buffered handle is open, going by Microsoft's sample FAT driver; NTFS's source is not public. baton held one each time.
The call is now `disk.CloseUncached`, which takes the handle and closes it first, so no caller can get that wrong.
**Ran:** the Linux tests of failing disks, and a resumed receive under Wine. Nothing here can show that Windows drops the cache.

A test of those disks failed during this work, and I first suspected the change. The last release fails it as often: 5 of 60 runs, against 4 of 60.
On overlayfs `sync_file_range` does not reach the file, so each rerun met one more old write error. With `fdatasync` there, 120 of 120 runs passed, and none needed a second rerun.

## A URL as a path

`--out s3://bucket` made a local folder called `s3:`, used up the link and signed. A list of flags that write would miss the next new flag, so the refusal is in the one function that every given path passes. It covers paths that are read as well.
**Ran:** ten commands, a home's folder and the Go package on real processes, and the page's check of a place.

## A link in a file

`receive link.txt` told a newcomer to ask for an invite. An argument of hex digits is now always an id, so that no file can redirect a command. Any other names a file, or is the link.
Searching the raw bytes fails for what people really save: mail is encoded, and editors split a long word with tags. So mail, HTML and office documents are unpacked by their libraries first. PDF is not read.

The old reader found a link's end by trying the checksum at each of the text's last 500 words, so a long footer made it call a good link mistyped. It also took five quotes of one link for several links.
The link's own encoding gives its length, which removed both limits.

## Backslashes on Windows

Results showed `C:\\In`, since one function escapes all text for the terminal, and doubles a backslash to keep it apart from an escape.
A second function for local paths would have needed the right choice at about a hundred calls, and at each new one. So on Windows that function leaves backslashes single.
No file's name there can hold one. The cost is that a title with the two characters `\n` looks there like one with a line break.
The check of a network's names used the same function, and now has its own, so that all systems agree on what is valid.

## Wildcards on Windows

Its shells leave `*` to the program. Go's `filepath.Glob` minds case and reads `take [1]` as a class, and Windows' own search also matches short names, so that `*.dpx` can find `a.dpx2`.
baton matches only `*` and `?`, which no name there can hold, so a path never has two readings. Hidden files are left out, as by `dir`; otherwise `E:\*` would stop at `System Volume Information`.

**Ran:** Go tests of both rules on Linux. Under Wine: a send with a wildcard, `--only` with a backslash, the printed paths, Browse with three drives in Chromium, and a start from a program called `explorer.exe`, which opened a stand-in for the browser.

## Archives and signing

Only an operator has the certificates, so `scripts/release` takes a command that signs each program before it is packed. Signing afterwards would have spoiled the archives and every checksum.
**Ran:** the release with a stand-in for that command. No real signature or notarization was tried.

## Smaller things on Windows and macOS

| Fault | Fix, and the option that lost | What ran |
|---|---|---|
| Since Go 1.23 a junction or mounted folder is neither a link nor a folder, and a path through one can't be resolved | The program is built with Go's `winsymlink=0`, which makes it a link. Resolving paths with `GetFinalPathNameByHandle` would also turn a mapped drive into its server's name, and so change the paths by which a rerun finds its earlier send. A program that uses the Go package needs the same setting | Under Wine, a linked folder in the source is refused without the setting and sent with it. Wine shows it as a folder, so a true junction has not been tried |
| The last rename fails while a virus scanner has a file open, and the rerun reads everything again | The receive says so, and tries for ten minutes. Windows gives the same error for a lack of rights, so the wait can't be endless | A Go test on a mock, and under Wine a file that was held open for 9 s. A held folder has not been tried |
| `--overwrite` can't replace a read-only file | The attribute is lifted first, and put back if the rename fails | Under Wine, but as root, which may hide the fault |
| A small file can't be read while another command replaces it | It is opened with the right to share a delete, so no retry is needed | Under Wine, a Go test failed 23 reads in three runs before, and none after |
| The top of a drive has no name, so a camera card can't be sent | It takes the volume's label, or else the drive's letter | Both under Wine |
| The computer sleeps during a night's transfer | `SetThreadExecutionState` on Windows, and `caffeinate` on macOS, whose own call needs cgo. Linux desktops are left out | The Windows call ran under Wine, where it has no effect to see. The macOS code is only compiled |
| Two merges into one folder did not take turns, since Windows locks no folders | A file beside the folder is opened with no sharing, and Windows deletes it when it is closed. A named mutex would not reach a second computer on a share, and a file inside the folder would count as an extra one | The Go test of two merges, under Wine |
| `.local/share/Trash` was sent from Windows, where its path has backslashes | The path is compared with slashes | A Go test under Wine |
| The ASC's tool took a package's links for new files | The hash list has an ignore pattern for each. That tool matches absolute paths, so a pattern can't be tied to the top. A link's bare name, such as `latest`, could match a folder above the package and hide every file, so a pattern begins with the package's name | A Go test of the patterns. The tool's source was read, but the tool was not run on them |
| Only Linux bounded a socket's unsent bytes | macOS gets `TCP_NOTSENT_LOWAT` too | Only compiled |
