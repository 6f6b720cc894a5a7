//go:build !linux

package spindle

import (
	"context"
	"errors"
)

// Serve needs Linux.
func Serve(_, _, _ string) error { return errors.ErrUnsupported }

// Mount needs Linux.
func Mount(context.Context, string, string) (func() error, error) { return nil, errors.ErrUnsupported }
