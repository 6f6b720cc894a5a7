// Package cache makes maps of a size that is fixed in the code.
package cache

import lru "github.com/hashicorp/golang-lru/v2"

// A Map forgets the entries that were used least recently. It is safe for concurrent use.
type Map[K comparable, V any] = lru.Cache[K, V]

// New returns a map that holds at most limit entries. It panics unless limit is positive.
func New[K comparable, V any](limit int) *Map[K, V] {
	m, err := lru.New[K, V](limit)
	if err != nil {
		panic(err)
	}
	return m
}
