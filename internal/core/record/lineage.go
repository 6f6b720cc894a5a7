package record

import (
	"fmt"
	"slices"

	"baton/internal/core/delivery"
	"baton/internal/core/statement"
)

// The statements that tie one version of a package to another.
var (
	kindVersion     = statement.Version{}.Kind()
	kindReplacement = statement.Replacement{}.Kind()
)

// A Lineage is what a record says of the other versions of its package.
type Lineage struct {
	Version    *statement.Version // nil for a first version
	ReplacedBy delivery.ID        // or zero
	Successors []delivery.ID      // every delivery that was ever recorded as replacing this one
	LentTo     []delivery.ID      // the patches that borrow from this delivery, or once did
}

// Replaces returns the version that the delivery takes the place of, or zero.
func (l Lineage) Replaces() delivery.ID {
	if l.Version == nil {
		return delivery.ID{}
	}
	return l.Version.Replaces
}

// Replaced reports whether the sender has handed off a later version.
func (l Lineage) Replaced() bool { return l.ReplacedBy != delivery.ID{} }

// Number counts the versions up to this one.
func (l Lineage) Number() int {
	if l.Version == nil {
		return 1
	}
	return l.Version.Number
}

// Earlier returns the versions before this one, the latest first.
func (l Lineage) Earlier() []delivery.ID {
	if l.Version == nil {
		return nil
	}
	return l.Version.Earlier
}

// HasDeputiesOrVersions reports whether s has statements about deputies or versions, which programs up to commit
// b613c1b can't read.
func (s *Set) HasDeputiesOrVersions() bool {
	if s.Len() == 0 {
		return false
	}
	l := s.Lineage()
	return len(s.Deputies()) > 0 || l.Version != nil || l.Replaced() || len(l.LentTo) > 0
}

// fold applies one of the sender's statements to l. It must be called with them in order.
func (l *Lineage) fold(it *item) {
	switch b := it.body.(type) {
	case statement.Version:
		if l.Version == nil {
			l.Version = &b
		}
	case statement.Loan:
		if !slices.Contains(l.LentTo, b.To) {
			l.LentTo = append(slices.Clip(l.LentTo), b.To)
		}
	case statement.Replacement:
		l.ReplacedBy, l.Successors = b.By, append(slices.Clip(l.Successors), b.By)
	}
}

func versionWithinLimits(v statement.Version) bool {
	return len(v.Earlier) > 0 && len(v.Earlier) <= statement.MaxEarlier && v.Number > len(v.Earlier) && v.Number <= MaxSeq
}

// checkVersion allows a delivery one version statement, and none that comes after its seal.
func checkVersion(it *item, known []*item) error {
	if it.kind() != kindVersion || slices.ContainsFunc(known, func(k *item) bool { return k.hash == it.hash }) {
		return nil
	}
	if slices.ContainsFunc(known, func(k *item) bool { return k.kind() == kindVersion || k.kind() == kindSeal }) {
		return fmt.Errorf("%w: the delivery is sealed, or is another version already", ErrConflict)
	}
	return nil
}
