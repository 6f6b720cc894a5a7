# One form for a new delivery and a new version

## The problem

A new version had a dialog of its own, which began blank and let the send inherit whatever was empty. A model that tried the page found five faults with that one cause:

- One more pattern replaced the inherited ones, and a private folder was sent.
- Enter sent an unrelated folder before anything was shown.
- Half a package went under another name.
- The terms could not be seen.
- The form sent with an error in view, and left a row that could not be edited.

## The decision

`Client.Inheritance` returns what a version passes on, and the usual form starts with that. The send then states every field. So an empty field means none, and Edit works on a correction as on any send.

The other option was to keep inheriting each field that the user had not touched. It was not built: the send could then differ from the form, for example after someone was added to the earlier version.

Stating the recipients costs one thing. The page no longer gets the warning about people who were added to the earlier version during the upload.

## Consent for new paths

In the command, giving `--exclude` is the consent for new paths. The form always gives patterns, so prefilling the field would have been consent that nobody saw. `SendOptions.ApproveNewPaths` runs the same check for a send with given patterns. The form lists the paths, and its tick stands for a hash of that list. The send's own scan compares the hash, so a file that appears after the tick, or while the send is stopped, is asked about again. A check in the page's server before the send would have left a gap until the scan.

A pattern that is typed over needs no rule of its own: the files that it hid are new paths.

## Sending waits for the count

Send waits for the count of the files, and does nothing while that shows an error. For a new version it counts again, and stops once if a warning is new, such as files that are cut or another package name. That costs a second scan before a correction.

The count's answer is drawn only when no click is under way. Leaving the path's field starts the count, and its error used to move the contacts between the press and the release. Putting the error at the form's foot would have hidden it from the field that it is about.

## Types

`.ci/check-page` runs TypeScript in strict mode over each script that begins with `// @ts-check`. The scripts stay plain JavaScript with no build step.
