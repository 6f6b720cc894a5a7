package record

import (
	"bytes"

	"baton/internal/core/custody"
	"baton/internal/core/digest"
)

// priorSumBytes is the length of a part's sum. The reader's nonce is in each, so nobody can prepare a collision, and
// the view's signature would show one.
const priorSumBytes = 8

// Large reports whether s has so many statements that a reader should keep it, and ask only for what has changed.
func (s *Set) Large() bool { return s.Len() > fewStatements }

// A Prior is a record's statements in [Parts] parts, by their hashes. A reader makes one of what it has checked, and
// a node of what it would show. The node then leaves out the parts whose sums agree. The zero value is empty.
type Prior struct{ parts [Parts][]*item }

// Prior returns [Set.Brief] or [Set.Entries] in parts.
func (s *Set) Prior(brief bool) *Prior {
	items, p := s.items, new(Prior)
	if brief {
		items = s.brief
	}
	for _, it := range items() {
		part := int(it.hash[0]) % Parts
		p.parts[part] = append(p.parts[part], it)
	}
	return p
}

// Sums returns the sums of all parts, for the read with this nonce.
func (p *Prior) Sums(nonce custody.Nonce) []byte {
	sums := make([]byte, 0, Parts*priorSumBytes)
	for _, items := range p.parts {
		sum := digest.Sum("prior part", nonce[:], digest.Join(hashesIn(items)))
		sums = append(sums, sum[:priorSumBytes]...)
	}
	return sums
}

// A PartSet has one bit for each part of a [Prior].
type PartSet [Parts / 8]byte

func (s PartSet) has(part int) bool { return s[part/8]&(1<<(part%8)) != 0 }

// Agreeing returns the parts in which a reader's sums are those of p. Sums of another length agree in none.
func (p *Prior) Agreeing(nonce custody.Nonce, sums []byte) (same PartSet) {
	if len(sums) != Parts*priorSumBytes {
		return same
	}
	own := p.Sums(nonce)
	for part := range Parts {
		if at := part * priorSumBytes; bytes.Equal(own[at:at+priorSumBytes], sums[at:at+priorSumBytes]) {
			same[part/8] |= 1 << (part % 8)
		}
	}
	return same
}

// Within returns the entries of some parts.
func (p *Prior) Within(parts PartSet) []Entry { return p.entries(parts, true) }

// Outside returns the entries of the other parts.
func (p *Prior) Outside(parts PartSet) []Entry { return p.entries(parts, false) }

func (p *Prior) entries(parts PartSet, within bool) (entries []Entry) {
	for part, items := range p.parts {
		if parts.has(part) == within {
			for _, it := range items {
				entries = append(entries, it.Entry)
			}
		}
	}
	return entries
}

func hashesIn(items []*item) []digest.Hash {
	hashes := make([]digest.Hash, len(items))
	for i, it := range items {
		hashes[i] = it.hash
	}
	return hashes
}
