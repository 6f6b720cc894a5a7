//go:build !linux

package lotstore

import "os"

func allocate(f *os.File, _, size int64) error { return f.Truncate(size) }
