package front

import "baton/internal/engine/frame"

// SwallowBuilds keeps from the node every order to build parity.
func (f *Front) SwallowBuilds() { f.hooks.shirk = true }

// OnBuiltPieceServed has handle take every request for parity that the node has built and does not hold.
func (f *Front) OnBuiltPieceServed(handle func(*Exchange)) { f.hooks.builtPieces = handle }

// OrdersParity reports whether the request is a sender's order to begin a row's parity.
func (x *Exchange) OrdersParity() bool {
	r, _ := x.request.(single)
	order, _ := r.frame.(frame.Build)
	return len(order.Signatures) > 0
}

// noteBuilt remembers a lot of which the node offers rows though it does not hold it.
func (h *hooks) noteBuilt(have frame.Have) {
	if have.Refusal != nil && have.Rows.Len() > 0 {
		h.built.Store(have.Lot, true)
	}
}

// forPiece returns the hook for a request for a piece.
func (h *hooks) forPiece(piece frame.Piece) func(*Exchange) {
	if _, built := h.built.Load(piece.Lot); h.meet(Builds, built && h.builtPieces != nil) {
		return h.builtPieces
	}
	return h.forPieces()
}
