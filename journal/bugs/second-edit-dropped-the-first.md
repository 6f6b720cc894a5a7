# A second Edit dropped whom the first had added
- Rows: new
- Scripts: second-edit-drops-whom-the-first-added
- Tests: TestWhomAnEditAddedIsNotDroppedInSilence
- State: mended
- Cost: up to three more queries after the handoff of such a send

A model found it while it tested the page. An Edit added Carol after the files had changed, so she was to be added after the new upload's handoff. A second Edit did not show her, and noted the new delivery as the edited one, so nothing was carried over.

The form now shows those who are still to be added, and they are added whichever delivery was edited last. Taking one off revokes nothing. We did not add them at the second Edit, since the form may take them off.

The same model saw in the code that sending the first form again lost them too. A running send now keeps its edits. For a stopped one the form is a new request: adding Carol would send to someone whom it did not show, so a warning names her.
