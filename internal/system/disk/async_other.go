//go:build !linux

package disk

import "os"

// An Async differs from its file only on Linux.
type Async struct{ *os.File }

// Sync is [Sync].
func (f Async) Sync() error { return Sync(f.File) }
