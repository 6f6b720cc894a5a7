package cache

import "testing"

func TestAFullMapForgetsItsOldestKey(t *testing.T) {
	m := New[string, int](2)
	for i, key := range []string{"a", "b", "a", "b", "c"} {
		m.Put(key, i)
	}
	if _, kept := m.Get("a"); kept {
		t.Error("the oldest key is kept past the limit")
	}
	for key, want := range map[string]int{"b": 3, "c": 4} {
		if got, kept := m.Get(key); !kept || got != want {
			t.Errorf("%s has %d, and should have %d", key, got, want)
		}
	}
}
