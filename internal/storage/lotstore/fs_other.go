//go:build !linux

package lotstore

import "os"

func bypassCache(f file) File { return f }

func stopReadahead(*os.File) {}

func allocate(f *os.File, _, size int64) error { return f.Truncate(size) }
