# Files that programs write unasked

## The problem

Commit b613c1b skipped eleven names, all of macOS and Windows. A model showed two results in runs. A send of a share's top folder delivered `#recycle` and `.Trash-1000`, with files that the sender had deleted.
And one new `._NAME` file, as a Mac writes on exFAT, made a rerun throw its upload away, and made `check` exit 4 on a sound copy.

## The options

| Option | Against |
|---|---|
| Send such files, but overlook changes to them | a package is one stream of bytes, so a file that changes under the upload can't be overlooked |
| Skip `._NAME` only beside a `NAME` | that is just where it holds a resource fork |
| Send the `._NAME` files that the first scan finds | a Mac rewrites them when a file is opened, which ends the send, and fails `check` at the recipient |
| Skip all by name, with a warning | this was built first. A second model showed that it drops resource forks, which b613c1b sent and which are all of an old font. The warning named only the first `._NAME`, and called it a program's notes |
| **Skip by name, but send a `._NAME` whose header lists a fork that is not blank** | each walk reads the first 410 bytes of each `._NAME`. A fork that appears during a send is a change, as any new data is |

macOS gives each `._NAME` a blank fork of 286 bytes, so that length counts as none. The test builds its files from the format's description; none came from a Mac.
The fork of an excluded file stays behind with it.

There is one list, `listing.Junk`, for sends, checks and hash lists. Its names come from a model's knowledge and from other projects' ignore lists; no NAS box was tried.
`lost+found` is not on it, since it can hold the only copy of a user's file. Nor is `.localized`, which is part of signed applications.

## Deliveries that were begun with such files

A longer list changes what a scan finds, so every half-done send with a `._NAME` in it would have started from zero. That [had happened before](bugs/upgrade-skips-more.md), and the fix then covered only named paths.
Now a scan gets the listing that its delivery was begun with, and takes exactly the junk that is in it, at any depth. So the list can grow again with no more code.

Such an upload may hold a wastebasket. Starting anew would cost up to days, so it goes on, and a warning names what it keeps.

A trial with an upload of b613c1b showed one gap: a new thumbnail in an `@eaDir` that was part of the package counted as an extra file. Nothing is extra in such a folder now.
