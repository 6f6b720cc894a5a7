// Package cache is a map of bounded size.
package cache

import "sync"

// A Map forgets its oldest entries. It is safe for concurrent use.
type Map[K comparable, V any] struct {
	limit int

	mu      sync.Mutex
	entries map[K]V
	order   []K
}

// New returns a map that holds at most limit entries.
func New[K comparable, V any](limit int) *Map[K, V] {
	return &Map[K, V]{limit: limit, entries: map[K]V{}}
}

// Get returns the value of key, and whether there is one.
func (m *Map[K, V]) Get(key K) (V, bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	value, ok := m.entries[key]
	return value, ok
}

// Put sets the value of key. A key's age counts from its first Put.
func (m *Map[K, V]) Put(key K, value V) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if _, ok := m.entries[key]; !ok {
		m.order = append(m.order, key)
	}
	m.entries[key] = value
	if len(m.order) > m.limit {
		delete(m.entries, m.order[0])
		m.order = m.order[1:]
	}
}
