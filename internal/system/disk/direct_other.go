//go:build !linux

package disk

import "os"

// A Direct differs from its file only on Linux.
type Direct struct{ *os.File }

// BypassCache does something only on Linux.
func BypassCache(f *os.File) Direct { return Direct{f} }

// Async returns d.
func (d Direct) Async() Direct { return d }
