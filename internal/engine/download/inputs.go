package download

import (
	"cmp"
	"slices"
)

// A supply says how an input of a rebuild can be had. The values are ordered from cheapest to dearest.
type supply int

const (
	onDisk supply = iota
	coming        // it is needed anyway
	fetchable
	doubtful // fetchable, but has failed before
	unusable
)

func (m *Machine) supplyOf(l *lot, row int, unread []int) supply {
	switch {
	case l.need.Has(row) && !l.stuck.Has(row):
		return coming
	case l.need.Has(row):
		return unusable
	case m.isLocal(l, row) && !l.unread.Has(row) && !slices.Contains(unread, l.column) && (!l.hashless || l.seen.Has(row) || m.isImplied(l, row)):
		return onDisk
	case l.failed.Has(row) || !m.mayGive(l, row):
		return unusable
	case l.doubted.Has(row):
		return doubtful
	}
	return fetchable
}

// isLocal reports whether the host can make a piece without the network.
func (m *Machine) isLocal(l *lot, row int) bool {
	index := m.g.Index(l.name.Index, row)
	return l.column < m.g.Data && (m.held.Has(index) || m.keyed && index >= m.g.Pieces())
}

// isImplied reports whether a data piece needs no disk, and so no check: it is part of the listing, or only padding.
func (m *Machine) isImplied(l *lot, row int) bool {
	index := m.g.Index(l.name.Index, row)
	return index < m.g.ListingPieces() || index >= m.g.Pieces()
}

// choose returns the cheapest inputs of a row, or nil, and how many of them take traffic.
func (m *Machine) choose(s *stripe, row int, unread []int) (inputs []int, fetched int) {
	supplies := make([]supply, len(s.lots))
	for column, l := range s.lots {
		if supplies[column] = m.supplyOf(l, row, unread); supplies[column] != unusable {
			inputs = append(inputs, column)
		}
	}
	if len(inputs) < m.g.Data {
		return nil, 0
	}
	// Rows take turns among the parity lots, whose holders then share the work.
	turn := func(column int) int { return (column + row) % m.g.Parity }
	slices.SortStableFunc(inputs, func(a, b int) int { return cmp.Or(cmp.Compare(supplies[a], supplies[b]), turn(a)-turn(b)) })
	for _, column := range inputs[:m.g.Data] {
		if supplies[column] >= fetchable {
			fetched++
		}
	}
	return inputs[:m.g.Data], fetched
}
