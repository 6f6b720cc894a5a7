//go:build !linux

package dest

import (
	"errors"
	"os"
)

const (
	directFlag      = 0
	maxFATFileBytes = 1<<32 - 1
)

func stopReadahead(*os.File) {}

func cloneRange(_, _ *os.File, _, _ int64) error { return errors.ErrUnsupported }

func hasStoredLength(*os.File, int64) bool { return false }

func fileSystemName(string) string { return "" }

func (disk) isLocal(string) bool           { return false }
func (disk) reserve(*os.File, int64) error { return errors.ErrUnsupported }
func (disk) syncAll(*os.File) error        { return errors.ErrUnsupported }
func (disk) syncAllReports(string) bool    { return false }
func (disk) unwrittenBytes() int64         { return 0 }

func (disk) writesBack(string) bool { return false }

func (disk) writeBack(*os.File, int64, int64, bool) error { return errors.ErrUnsupported }

func (disk) newPinner() (pinner, error) { return nil, errors.ErrUnsupported }

// hasAccessList sees none here, where a mode's bits are no list's mask.
func hasAccessList(*os.File) bool { return false }
