//go:build !linux

package lines

import (
	"context"
	"errors"
	"os"
)

// OpenTunnel fails, as only Linux has the device.
func OpenTunnel(string) (*os.File, error) { return nil, errors.ErrUnsupported }

// openBundling fails too.
func openBundling(name string) (*os.File, error) { return OpenTunnel(name) }

// A card can't be opened.
type card [0]struct{}

func openCard(string) (*card, error)                   { return nil, errors.ErrUnsupported }
func (*card) give([]byte)                              {}
func (*card) serve(context.Context, int, func([]byte)) {}
