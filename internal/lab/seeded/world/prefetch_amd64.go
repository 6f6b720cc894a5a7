package world

import "unsafe"

// prefetch starts to bring some bytes into the cache, and does not wait for them.
//
//go:noescape
func prefetch(from unsafe.Pointer, bytes uintptr)
