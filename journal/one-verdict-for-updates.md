# One verdict for updates of folders and buckets

## The problem

The bucket's code restated what may be replaced or cut. A model found seven stories in which it had left a rule out, and in each the same story on a disk was the control.

## Options

| Option | Outcome |
|---|---|
| Add each missing rule to the bucket | rejected: the next rule would be missed too |
| One function from both listings and all findings to a whole plan | rejected: a folder matches names as its drive spells them, and reads a file only when it must, so the facts can't all be gathered first |
| One function for one file | taken |

`dest.Rules.Judge` gets the consent and four facts of a file: whether it is cut, whether the user named it, how like another version's it is, and whether only a later version had it. It answers refuse, leave, set aside or delete. Each destination measures likeness in its own way, on one scale: the size; the size and a time or an ETag; the bytes.

One difference is a fact and no rule: a bucket can't stage, so with only changes it keeps what it replaces.

## The test

`TestEachStoryOfAnUpdateEndsAlikeInAFolderAndInBuckets` plays 15 stories in a folder, on MinIO and on SeaweedFS, with the real programs, and wants the same exit codes, package and old files of each. Its first run found [a loss](bugs/seaweedfs-copies-the-former-bytes.md) that nobody had suspected, since it compares the old files' bytes.
