//go:build !linux

package lines

import (
	"errors"
	"os"
)

// OpenTunnel fails, as only Linux has the device.
func OpenTunnel(string) (*os.File, error) { return nil, errors.ErrUnsupported }

// openBundling fails too.
func openBundling(name string) (*os.File, error) { return OpenTunnel(name) }

// inject does nothing.
func inject(*os.File, []byte) {}
