//go:build !linux

package hosted

import (
	"context"
	"errors"
	"os/exec"
)

// Isolate reports that this system has no namespaces.
func Isolate(context.Context, *exec.Cmd) bool { return false }

// ShareNetwork does nothing, as nothing was isolated.
func ShareNetwork(*exec.Cmd) {}

// IsIsolated is false, as this system has no namespaces.
func IsIsolated() bool { return false }

// Inside fails, as this system has no namespaces.
func (*Host) Inside(func() error) error { return errors.ErrUnsupported }
