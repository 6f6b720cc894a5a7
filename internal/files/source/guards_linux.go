package source

import (
	"io/fs"
	"os"

	"baton/internal/files/tree"
)

// guards does nothing on Linux, where only file times and leases can show a write.
type guards struct{}

func (*guards) add(int, *os.File, fs.FileInfo) bool     { return false }
func (*guards) holds(*tree.Tree, int, fs.FileInfo) bool { return false }
func (*guards) release()                                {}
