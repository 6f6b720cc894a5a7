//go:build !linux

package chaos

import (
	"context"
	"errors"
	"syscall"
	"time"
)

func nodeAttributes(bool, int) *syscall.SysProcAttr { return nil }
func toolAttributes() *syscall.SysProcAttr          { return nil }
func mountMemory(string) error                      { return errors.ErrUnsupported }

// A disk can't be made on this system.
type disk struct{ dir string }

func newDisk(context.Context, string, int64) (*disk, error) { return nil, errors.ErrUnsupported }

func (*disk) cut() error                                 { return errors.ErrUnsupported }
func (*disk) remount() error                             { return errors.ErrUnsupported }
func (*disk) sync() error                                { return errors.ErrUnsupported }
func (*disk) stall(context.Context, time.Duration) error { return errors.ErrUnsupported }
func (*disk) fill() error                                { return errors.ErrUnsupported }
func (*disk) free() error                                { return errors.ErrUnsupported }
func (*disk) written() ([]byte, error)                   { return nil, errors.ErrUnsupported }
