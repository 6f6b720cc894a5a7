//go:build !linux

package disk

import "os"

// StartWriteback does something only on Linux.
func StartWriteback(*os.File, int64, int) {}

// Prefetch does something only on Linux.
func Prefetch(*os.File, int64, int64) {}
