//go:build !linux

package disk

import (
	"errors"
	"os"
)

// CheckNoWriter fails, since the system does not tell.
func CheckNoWriter(*os.File) error { return errors.ErrUnsupported }
