package sched

import "slices"

// An extent is the bytes of a piece in [from, to).
type extent struct{ from, to int }

func (e extent) length() int { return e.to - e.from }

func (e extent) within(other extent) extent {
	return extent{max(e.from, other.from), min(e.to, other.to)}
}

// extents are in order, and neither empty nor touching.
type extents []extent

func (es extents) length() (bytes int) {
	for _, e := range es {
		bytes += e.length()
	}
	return bytes
}

// remove takes cut out, and returns how many bytes that took.
func (es *extents) remove(cut extent) (bytes int) {
	for i := 0; i < len(*es); i++ {
		e := &(*es)[i]
		common := e.within(cut)
		if common.length() <= 0 {
			continue
		}
		bytes += common.length()
		switch left, right := e.from < cut.from, cut.to < e.to; {
		case left && right:
			rest := extent{cut.to, e.to}
			e.to = cut.from
			*es = slices.Insert(*es, i+1, rest)
		case left:
			e.to = cut.from
		case right:
			e.from = cut.to
		default:
			*es = slices.Delete(*es, i, i+1)
			i--
		}
	}
	return bytes
}

// add puts more in, and returns how many bytes are new.
func (es *extents) add(more extent) (bytes int) {
	bytes = more.length() - es.remove(more)
	i, _ := slices.BinarySearchFunc(*es, more.from, func(e extent, from int) int { return e.from - from })
	j := i
	if i > 0 && (*es)[i-1].to == more.from {
		i, more.from = i-1, (*es)[i-1].from
	}
	if j < len(*es) && (*es)[j].from == more.to {
		j, more.to = j+1, (*es)[j].to
	}
	*es = slices.Replace(*es, i, j, more)
	return bytes
}
