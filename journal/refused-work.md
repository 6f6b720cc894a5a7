# The work that failed CI

Commit b567e40 holds a large piece of work on top of the release da7122e: second versions, looking at a link, passphrases, speed work, and some fixes. It failed CI in one test of the page, and its single commits were lost.

After that only fixes were wanted. So it is in the history by a merge that changes no file, and each of its fixes to a bug of da7122e was taken over by itself, with its test. Its journal pages can be read there, as with `git show b567e40:journal/standstills.md`.

## The work after f6dab36

Format 3, browsers, buckets, `autosend` and `heal` failed CI three times, each time in one or two tests that [failed by chance](chance-failures.md). Nothing of that work was dropped, but its single commits were lost: it is all in commit 31173ad3.
So a commit that a page names between f6dab36 and that one can't be checked out, and neither can the losing designs that were committed and then removed. The pages keep their numbers.
