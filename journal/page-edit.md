# The page's Edit, once a send never edits

## The problem

A model that tried the page of commit b613c1b as a new user stopped a send, renamed a team under Edit, and saw the upload start again at 0 B.
The form had said that the upload was kept. The page passed the edited form to `Send` with the old delivery's id, and the sender decided by itself whether to edit or to cancel.
The page could not ask first, because it did not know the answer. Then the sender lost that power: it resumes only the first request, and never edits.

## Options

| Option | Why not |
|---|---|
| Ask before every edit but the speed limit, and always begin anew | One more recipient would cost the whole upload: 13 hours for 6 TB at 1 Gbit/s, by arithmetic |
| Store the first request and the wanted one in the row, and apply the difference at each run | That is the three-way merge which the sender has just lost. A resume would undo a `revoke` or an `expire` given in between |
| Compare the submitted form with the record | A draft outlasts visits to other views, and reloads. One that still shows Carol would add her again after her revocation |
| **Compare the submitted form with the form as it was opened, and edit at once** | chosen |

## The rule

- The row keeps the first request for good. The form is drawn from the record, and comes back together with what it began with.
- What the user has changed goes to `Add`, `SetTerms`, `Widen` and `Revoke`, in that order, before the row resumes. Nothing about an edit waits in the list of transfers, so a crash leaves no edit half remembered.
- Any other change is refused with its reason, and the page asks. On a yes it first scans the new form, so that a wrong path or pattern costs nothing. Then it cancels, and sends.
  It can't cancel later than that. The old upload may fill the quota, and beside a live one of the same files the send would need `Again`, which also overrides revocations.
  So a new send that the network then refuses, as for a region with no relay, still leaves nothing. The user has agreed to that loss.

The cost is that Edit needs the record nodes.

## What the first design missed

- **The first request can begin a second delivery**, when the files have changed on disk. That one would have the terms and people from before the edit. The row notes which delivery it has edited, and copies that one's changes after the handoff.
  If someone was edited out, the sender refuses the second delivery, and Resume and Edit would both have failed for ever. The row then says that it can't go on, and its next Edit begins anew.
- **Recipients reach the record after the offer.** At a limit of 2 kB/s they were not there after a minute. One who is not on record can't be revoked, and the resumed request would name them. Dropping such a person needs a new upload.
- **A group in the form is expanded to ids**, so it looked like a wish to add a revoked member again. Such a person must be ticked by name.
- **Earlier releases stored the edited request** in the row. If the sender refuses it for the row's own delivery, the page resumes with the first request, which the error carries.

Tests: `internal/web/amend_test.go`, and in a browser `internal/e2e/page/resend_test.go`.
