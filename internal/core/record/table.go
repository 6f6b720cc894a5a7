package record

import (
	"cmp"
	"iter"
	"slices"
	"sync/atomic"

	"baton/internal/core/digest"
)

const (
	fanout = 16
	// Parts is how many parts a set has for [Set.PartSums].
	Parts = fanout * fanout
)

// A table is a copy-on-write map that keeps items in groups, with one item for each slot of a group. A copy shares
// all leaves that it has not changed, so it is cheap to make and to compare with the original.
type table struct {
	branches [fanout]*branch
	size     int
}

// A maker identifies one draft. A draft may change in place only the nodes that carry its maker.
type maker *byte

type branch struct {
	maker  maker
	leaves [fanout]*leaf
}

// A leaf has the groups that start with one byte.
type leaf struct {
	maker maker
	rows  []row // by group and slot
	sum   atomic.Pointer[digest.Hash]
}

type row struct {
	group digest.Hash
	*item
}

func (t *table) leaf(part int) *leaf {
	if b := t.branches[part/fanout]; b != nil {
		return b.leaves[part%fanout]
	}
	return nil
}

func (l *leaf) all() []row {
	if l == nil {
		return nil
	}
	return l.rows
}

func (l *leaf) find(group, slot digest.Hash) (at int, found bool) {
	return slices.BinarySearchFunc(l.all(), group, func(r row, group digest.Hash) int {
		if c := digest.Compare(r.group, group); c != 0 {
			return c
		}
		return digest.Compare(r.slot, slot)
	})
}

// get returns the item in a slot, or nil.
func (t *table) get(group, slot digest.Hash) *item {
	l := t.leaf(int(group[0]))
	if at, found := l.find(group, slot); found {
		return l.rows[at].item
	}
	return nil
}

// group returns a group's items in the order of compareItems.
func (t *table) group(group digest.Hash) (items []*item) {
	l := t.leaf(int(group[0]))
	first, _ := l.find(group, digest.Hash{})
	for _, r := range l.all()[first:] {
		if r.group != group {
			break
		}
		items = append(items, r.item)
	}
	slices.SortFunc(items, compareItems)
	return items
}

func (t *table) put(by maker, group digest.Hash, it *item) {
	b := t.branches[group[0]/fanout]
	if b == nil || b.maker != by {
		b = &branch{by, cmp.Or(b, &branch{}).leaves}
		t.branches[group[0]/fanout] = b
	}
	l := b.leaves[group[0]%fanout]
	if l == nil || l.maker != by {
		l = &leaf{maker: by, rows: append(make([]row, 0, len(l.all())+1), l.all()...)}
		b.leaves[group[0]%fanout] = l
	}
	if at, found := l.find(group, it.slot); found {
		l.rows[at].item = it
	} else {
		l.rows, t.size = slices.Insert(l.rows, at, row{group, it}), t.size+1
	}
}

// since yields the items that older lacks.
func (t *table) since(older *table) iter.Seq[*item] {
	return func(yield func(*item) bool) {
		for i, b := range t.branches {
			if b == nil || b == older.branches[i] {
				continue
			}
			for j, l := range b.leaves {
				if old := older.leaf(i*fanout + j); l != old && !l.yieldSince(old, yield) {
					return
				}
			}
		}
	}
}

func (l *leaf) yieldSince(old *leaf, yield func(*item) bool) bool {
	for _, r := range l.all() {
		if at, found := old.find(r.group, r.slot); (!found || old.rows[at].hash != r.hash) && !yield(r.item) {
			return false
		}
	}
	return true
}

func (t *table) all() iter.Seq[*item] { return t.since(&table{}) }

// digest returns a hash of the statements in a leaf, which must no longer change. It returns zero for a nil leaf.
func (l *leaf) digest() digest.Hash {
	if l == nil {
		return digest.Hash{}
	}
	if l.sum.Load() == nil {
		hashes := make([]digest.Hash, len(l.rows))
		for i, r := range l.rows {
			hashes[i] = r.hash
		}
		l.sum.Store(new(digest.Sum("leaf", digest.Join(hashes))))
	}
	return *l.sum.Load()
}
