package nodedir

import (
	"testing"

	"baton/internal/core/delivery"
	"baton/internal/lab/kit/recordtest"
)

func TestAnOlderProgramFindsNoApprovalOfAFormat(t *testing.T) {
	w, n := recordtest.NewWorld(5), markedNode(t)
	n.Network = w.Net
	for _, format := range []delivery.Format{0, delivery.Format3, 0} {
		draft := w.Net.Draft()
		draft.Format = format
		m := w.Sign(w.Key, draft)
		must(t, n.Approve(w.Net, m))
		if found := n.Approved(); found == nil || found.Hash() != m.Hash() {
			t.Errorf("the approval of a draft with format %d is not the one that counts", format)
		}
		if found := n.read(identityPath(n.Dir, "approved.json")) != nil; found != (format == 0) {
			t.Errorf("with format %d, whether an older program finds an approval is %v", format, found)
		}
	}
}
