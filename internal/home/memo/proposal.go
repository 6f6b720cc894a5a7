package memo

import (
	"os"

	"baton/internal/core/delivery"
	"baton/internal/core/record"
	"baton/internal/home"
)

// Proposal returns what [Memo.KeepProposal] stored, or nil.
func (m *Memo) Proposal() []byte { return m.read("proposal", record.MaxProofBytes) }

// KeepProposal stores the statements that the sender is about to put to the vote.
func (m *Memo) KeepProposal(encoded []byte) error { return m.keep("proposal", encoded) }

// ForgetProposal removes the proposed statements once they are in effect. If that fails, they only waste space.
func ForgetProposal(h *home.Home, id delivery.ID) {
	m := Memo{h.WorkPath(Kind, id.String()), id}
	_ = os.Remove(m.file("proposal"))
}
