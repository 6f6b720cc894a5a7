package record

import (
	"baton/internal/core/digest"
	"baton/internal/core/identity"
	"baton/internal/core/statement"
)

// Brief returns a shorter form of [Set.Entries], and its [Digest]. It leaves out superseded progress statements,
// which are most of a large record, and all but the earliest timestamps. The result gives the same [Record], apart
// from its count of statements.
func (s *Set) Brief() ([]Entry, digest.Hash) {
	return entriesIn(s.brief()), digestOf(hashesIn(s.brief()))
}

func (s *Set) briefItems() (brief []*item) {
	latest, furthest := map[identity.ID]*item{}, map[identity.ID]*item{}
	step := func(it *item) int { return it.body.(statement.Progress).Step }
	for _, it := range s.items() {
		if it.kind() != kindProgress {
			continue
		}
		if latest[it.author] = it; furthest[it.author] == nil || step(it) > step(furthest[it.author]) {
			furthest[it.author] = it
		}
	}
	dating := map[*item]bool{}
	for _, it := range s.items() {
		if name, ok := it.timestampedAs(); ok {
			for _, timestamp := range s.earliestTimestamps(name) {
				dating[timestamp] = true
			}
		}
	}
	for _, it := range s.items() {
		if it.kind() != kindProgress && it.kind() != kindTimestamp || dating[it] || it == latest[it.author] || it == furthest[it.author] {
			brief = append(brief, it)
		}
	}
	return brief
}

// Lacking returns those of entries that are not among held.
func Lacking(held, entries []Entry) (lacking []Entry) {
	has := make(map[digest.Hash]bool, len(held))
	for _, hash := range hashesOf(held) {
		has[hash] = true
	}
	for _, e := range entries {
		if !has[e.Statement.Hash()] {
			lacking = append(lacking, e)
		}
	}
	return lacking
}

// Bytes returns about how long entries are on the wire.
func Bytes(entries []Entry) (bytes int) {
	const envelope = 200 // an author, a signature and a vote's body
	for _, e := range entries {
		bytes += len(e.Statement.Body) + envelope*(1+len(e.Votes))
	}
	return bytes
}
