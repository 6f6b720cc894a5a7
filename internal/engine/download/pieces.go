package download

import "math/bits"

// Pieces is a set of data pieces, by their index in the plain stream. The zero value is empty.
type Pieces struct{ words []uint64 }

// Between returns the pieces in [from, to).
func Between(from, to int) (p Pieces) {
	for index := from; index < to; index++ {
		p.Add(index)
	}
	return p
}

// Add puts a piece in p.
func (p *Pieces) Add(index int) {
	p.grow(index/64 + 1)
	p.words[index/64] |= 1 << (index % 64)
}

// Has reports whether a piece is in p.
func (p Pieces) Has(index int) bool {
	return index/64 < len(p.words) && p.words[index/64]&(1<<(index%64)) != 0
}

// Len returns the number of pieces in p.
func (p Pieces) Len() (n int) {
	for _, word := range p.words {
		n += bits.OnesCount64(word)
	}
	return n
}

func (p *Pieces) grow(words int) {
	p.words = append(p.words, make([]uint64, max(0, words-len(p.words)))...)
}

func (p *Pieces) remove(index int) {
	if p.Has(index) {
		p.words[index/64] &^= 1 << (index % 64)
	}
}

func (p *Pieces) addAll(other Pieces) {
	p.grow(len(other.words))
	for i, word := range other.words {
		p.words[i] |= word
	}
}

func (p *Pieces) removeAll(other Pieces) {
	for i := range min(len(p.words), len(other.words)) {
		p.words[i] &^= other.words[i]
	}
}

// firstFrom returns the lowest piece in p that is not below from.
func (p Pieces) firstFrom(from int) (index int, ok bool) {
	for i := from / 64; i < len(p.words); i++ {
		if word := p.words[i] &^ (1<<max(from-i*64, 0) - 1); word != 0 {
			return i*64 + bits.TrailingZeros64(word), true
		}
	}
	return 0, false
}

func (p *Pieces) keepBelow(limit int) {
	if limit/64 < len(p.words) {
		p.words = p.words[:limit/64+1]
		p.words[limit/64] &= 1<<(limit%64) - 1
	}
}
