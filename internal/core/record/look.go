package record

import (
	"fmt"
	"time"

	"baton/internal/core/identity"
	"baton/internal/core/network"
	"baton/internal/core/statement"
)

var (
	errLinkRevoked = fmt.Errorf("%w: the sender has revoked the link", ErrConflict)
	errLinkUsed    = fmt.Errorf("%w: the link was already used by someone else", ErrConflict)
)

// Unused returns the line of a link that can still be claimed at now. r may be nil. The error is [ErrContext] if
// the key is not one of r's links, and otherwise [ErrConflict].
func (r *Record) Unused(link identity.ID, now time.Time) (line Recipient, _ error) {
	if r != nil {
		if at, named := r.index[link]; named {
			line = r.Recipients[at]
		}
	}
	switch {
	case line.Link == "":
		return line, fmt.Errorf("%w: the link", ErrContext)
	case line.Revoked:
		return line, errLinkRevoked
	case line.Owner != identity.ID{}:
		return line, errLinkUsed
	case r.Ended():
		return line, fmt.Errorf("%w: the delivery is %s", ErrConflict, r.State)
	case r.LinkLapsed(line, now):
		return line, ErrLapsed
	}
	return line, nil
}

// Cover returns what someone who previews a link is shown: the offer, the seal, the statements about other
// versions, and the sender's name.
func (s *Set) Cover(link identity.ID) (entries []Entry, from network.Name) {
	sealed := false
	for _, it := range s.frame().common {
		if kind := it.kind(); kind == kindOffer || kind == kindSeal && !sealed || kind == kindVersion || kind == kindReplacement {
			entries, sealed = append(entries, it.Entry), sealed || kind == kindSeal
		}
	}
	for _, it := range s.frame().about[link] {
		if naming, ok := it.body.(statement.Recipients); ok {
			from = naming.From
		}
	}
	return entries, from
}
