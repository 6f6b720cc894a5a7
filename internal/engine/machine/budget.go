package machine

// A Budget numbers a machine's buffers, and keeps their bytes within Limit.
type Budget struct {
	Limit int

	used  int
	last  Buffer
	sizes map[Buffer]int
}

// Room returns the bytes that can still be lent.
func (b *Budget) Room() int { return b.Limit - b.used }

// Lend returns a new buffer, or false if there is no room for it.
func (b *Budget) Lend(bytes int, out *Effects) (Buffer, bool) {
	if bytes > b.Room() {
		return 0, false
	}
	if b.sizes == nil {
		b.sizes = map[Buffer]int{}
	}
	b.last++
	b.sizes[b.last], b.used = bytes, b.used+bytes
	out.Add(Lend{Buffer: b.last, Bytes: bytes})
	return b.last, true
}

// Return gives a buffer back. It panics if the buffer is not lent.
func (b *Budget) Return(buffer Buffer, out *Effects) {
	bytes, lent := b.sizes[buffer]
	if !lent {
		panic("a buffer is returned that is not lent")
	}
	delete(b.sizes, buffer)
	b.used -= bytes
	out.Add(Return{Buffer: buffer})
}
