//go:build !linux

package dest

import (
	"errors"
	"os"
)

const directFlag = 0

func (disk) isLocal(string) bool                  { return false }
func (disk) reserve(f *os.File, size int64) error { return f.Truncate(size) }
func (disk) syncAll(string) error                 { return errors.ErrUnsupported }
