package source

import (
	"io/fs"
	"os"

	"baton/internal/core/digest"
	"baton/internal/files/tree"
)

// A browser has no drive to send from. These let the roles that import this package build for one, and vouch for nothing.

type (
	guards  struct{}
	volumes struct{}
)

func (*guards) add(int, *os.File, fs.FileInfo) bool       { return false }
func (*guards) holds(*tree.Tree, int, fs.FileInfo) bool   { return false }
func (*guards) release()                                  {}
func hasSideData(*os.File) bool                           { return false }
func fingerprintOf(fs.FileInfo) fingerprint               { return fingerprint{} }
func mounting([]string) digest.Hash                       { return digest.Hash{} }
func (*volumes) keepsChangeTimes(*os.File) bool           { return false }
func (*volumes) cleanMappedPages(*os.File) bool           { return false }
func (*volumes) hasWriter(*os.File) (written, known bool) { return false, false }
func awaitWrite(*os.File) bool                            { return true }
