package record

import "baton/internal/core/digest"

// fewStatements is the size up to which a set is quicker to hash or send whole than in parts.
const fewStatements = 256

// large reports whether s is compared part by part. Timestamps don't affect the answer. A released delivery is
// never large, so it keeps the digest that existing stores have.
func (s *Set) large() bool {
	return s.outline.size+s.own.size > fewStatements && s.ending().release == nil
}

func sumOf(tables ...*table) digest.Hash {
	sums := make([]byte, 0, len(tables)*Parts*digest.Size)
	for _, t := range tables {
		for part := range Parts {
			sum := t.leaf(part).digest()
			sums = append(sums, sum[:]...)
		}
	}
	return digest.Sum("parts", sums)
}

// Sum returns the hash by which record nodes compare the set, and which lists give as its version. It equals
// [Set.Digest] unless the set is large.
func (s *Set) Sum() digest.Hash {
	if s.large() {
		return sumOf(&s.outline.table, &s.own, &s.timestamps)
	}
	return s.Digest()
}

// Digest is [Digest] of the set's entries.
func (s *Set) Digest() digest.Hash { return digestIn(s.tables()...) }

func digestIn(tables ...*table) digest.Hash {
	var hashes []digest.Hash
	for _, t := range tables {
		for it := range t.all() {
			hashes = append(hashes, it.hash)
		}
	}
	return digestOf(hashes)
}

// PartSums returns a digest for each of [Parts], or nil for a set that is cheaper to fetch whole.
func (s *Set) PartSums() []digest.Hash {
	if !s.large() {
		return nil
	}
	sums := make([]digest.Hash, Parts)
	for part := range sums {
		sums[part] = s.partSum(part)
	}
	return sums
}

func (s *Set) partSum(part int) digest.Hash {
	outline, own, timestamps := s.outline.leaf(part).digest(), s.own.leaf(part).digest(), s.timestamps.leaf(part).digest()
	return digest.Sum("part", outline[:], own[:], timestamps[:])
}
