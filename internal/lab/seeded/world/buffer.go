package world

import (
	"slices"

	"baton/internal/engine/frame"
	"baton/internal/engine/machine"
)

// A Buffer has no bytes. It knows which piece's bytes would lie where.
type Buffer struct {
	Bytes int

	node    *Node
	extents []extent // in order, and apart
	few     [2]extent
}

type extent struct {
	at int
	arrival
}

func (e extent) end() int { return e.at + e.Length }

// Contents is what lies in some part of a buffer.
type Contents int

// A part is Corrupt if all of it came as the range in question and some of that was wrong.
const (
	Other Contents = iota
	Corrupt
	Sound
)

// Buffer returns a buffer of the running process. Asking for one that is not lent
// breaks the run, so a job's model asks when its work ends.
func (n *Node) Buffer(name machine.Buffer) *Buffer {
	if n.process != nil {
		if b := n.process.buffers[name]; b != nil {
			return b
		}
	}
	n.Breakf("uses buffer %d, which is not lent", name)
	return &Buffer{node: n}
}

// Put records that r now lies at at.
func (b *Buffer) Put(at int, r frame.Range, sound bool) {
	added := extent{at, arrival{r, sound}}
	if at < 0 || added.end() > b.Bytes {
		b.node.Breakf("writes %d to %d in a buffer of %d bytes", at, added.end(), b.Bytes)
	}
	if r.Length == 0 {
		return
	}
	i := b.cut(at)
	b.extents = slices.Replace(b.extents, i, b.cut(added.end()), added)
	b.join(i + 1)
	b.join(i)
}

// cut returns the first extent that starts at or after at, and splits any that lies across.
func (b *Buffer) cut(at int) int {
	for i, e := range b.extents {
		if e.at >= at {
			return i
		}
		if e.end() > at {
			b.extents[i].Length = at - e.at
			e.at, e.Offset, e.Length = at, e.Offset+at-e.at, e.end()-at
			b.extents = slices.Insert(b.extents, i+1, e)
			return i + 1
		}
	}
	return len(b.extents)
}

// join makes extent i part of the one before, if it continues that.
func (b *Buffer) join(i int) {
	if i == 0 || i >= len(b.extents) {
		return
	}
	left, right := &b.extents[i-1], &b.extents[i]
	if left.end() == right.at && left.End() == right.Offset && left.sound == right.sound && left.Piece == right.Piece {
		left.Length += right.Length
		b.extents = slices.Delete(b.extents, i, i+1)
	}
}

// Holds says whether r lies at at.
func (b *Buffer) Holds(at int, r frame.Range) Contents {
	found, next := Sound, at
	for i := range b.extents {
		e := &b.extents[i]
		if next >= at+r.Length {
			break
		}
		if e.end() <= next {
			continue
		}
		if e.at > next || e.Offset-e.at != r.Offset-at || e.Piece != r.Piece {
			return Other
		}
		if next = e.end(); !e.sound {
			found = Corrupt
		}
	}
	if next < at+r.Length {
		return Other
	}
	return found
}

// Fill records that the buffer starts with a whole piece.
func (b *Buffer) Fill(piece frame.Piece, bytes int, sound bool) {
	b.Put(0, frame.Range{Piece: piece, Length: bytes}, sound)
}

// Verify reports whether a hash of the buffer's first bytes would be that of the piece.
func (b *Buffer) Verify(piece frame.Piece, bytes int) bool {
	return b.Holds(0, frame.Range{Piece: piece, Length: bytes}) == Sound
}
