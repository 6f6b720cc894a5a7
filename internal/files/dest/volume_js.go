package dest

import (
	"errors"
	"io"
	"io/fs"
	"os"

	"baton/internal/files/tree"
)

// A browser has no drive to write to: it saves through package save. These let the recipient's role build for one.

func (disk) canGuard(string) bool                         { return false }
func lockFolder(volume, string) (io.Closer, bool)         { return nil, false }
func (disk) space(string) (space, error)                  { return space{}, errors.ErrUnsupported }
func (disk) symlink(*os.Root, string, string, bool) error { return errors.ErrUnsupported }
func isFileSymlink(fs.FileInfo) bool                      { return false }
func (disk) mayBeHeld(error) bool                         { return false }
func (disk) replace(*os.Root, string, string) error       { return errors.ErrUnsupported }
func (disk) renameNew(*os.Root, string, string) error     { return errors.ErrUnsupported }
func (disk) syncFile(tree.Parent, string) error           { return errors.ErrUnsupported }
func (disk) syncOpen(*os.File) error                      { return errors.ErrUnsupported }
func (disk) trySize(*os.File, int64) error                { return errors.ErrUnsupported }
func (disk) timekeeping(string) (none timekeeping)        { return none }
func changeTime(fs.FileInfo) int64                        { return 0 }
func allocated(fs.FileInfo) int64                         { return 0 }
func checkOwner(*os.Root, fs.FileInfo) error              { return errors.ErrUnsupported }
func isShared(fs.FileInfo) bool                           { return false }
func inodeOf(fs.FileInfo) uint64                          { return 0 }
func deviceOf(fs.FileInfo) uint64                         { return 0 }
func groupOf(fs.FileInfo) int                             { return -1 }
