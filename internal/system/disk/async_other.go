//go:build !linux

package disk

import "os"

// An Async differs from its file only on Linux.
type Async struct{ *os.File }
