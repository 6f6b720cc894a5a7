package source

import (
	"io/fs"
	"os"

	"baton/internal/files/tree"
)

// guards take no file on Linux, which promises nothing beyond the times and the lease.
type guards struct{}

func (*guards) add(int, *os.File, fs.FileInfo) bool     { return false }
func (*guards) holds(*tree.Tree, int, fs.FileInfo) bool { return false }
func (*guards) release()                                {}
