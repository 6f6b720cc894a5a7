package clustertest

import (
	"cmp"
	"iter"
	"maps"
	"slices"
)

// InOrder yields cases by their sorted keys. Use it where they share a network, a home or a folder, since a
// plain loop over a map takes another order now and then.
func InOrder[K cmp.Ordered, V any](cases map[K]V) iter.Seq2[K, V] {
	return func(yield func(K, V) bool) {
		for _, key := range slices.Sorted(maps.Keys(cases)) {
			if !yield(key, cases[key]) {
				return
			}
		}
	}
}
