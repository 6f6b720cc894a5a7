# The work that failed CI

Commit b567e40 holds a large piece of work on top of the release da7122e: second versions, looking at a link, passphrases, speed work, and some fixes. It failed CI in one test of the page, and its single commits were lost.

After that only fixes were wanted. So it is in the history by a merge that changes no file, and each of its fixes to a bug of da7122e was taken over by itself, with its test. Its journal pages can be read there, as with `git show b567e40:journal/standstills.md`.
