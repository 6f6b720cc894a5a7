//go:build !linux

package lotstore

import "os"

func bypassCache(f *os.File) File { return file{f} }

func allocate(f *os.File, _, size int64) error { return f.Truncate(size) }
