//go:build !linux

package tunnel

import (
	"errors"
	"os"
)

// Open fails, as only Linux has the device.
func Open(string) (*os.File, error) { return nil, errors.ErrUnsupported }

// OpenBundling fails too.
func OpenBundling(name string) (*os.File, error) { return Open(name) }

// Inject does nothing.
func Inject(*os.File, []byte) {}
