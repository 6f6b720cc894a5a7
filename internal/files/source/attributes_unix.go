//go:build unix

package source

import (
	"os"
	"slices"
	"strings"

	"golang.org/x/sys/unix"
)

// bookkeeping lists the prefixes of the extended attributes that systems use for their own metadata.
var bookkeeping = []string{
	"security.", "system.", "trusted.", "btrfs.", "user.xdg.", "user.DOSATTRIB", "user.overlay.",
	"com.apple.quarantine", "com.apple.provenance", "com.apple.lastuseddate", "com.apple.macl", "com.apple.metadata:",
	"com.apple.FinderInfo", "com.apple.TextEncoding",
}

// hasSideData reports whether f has a resource fork, or another extended attribute that may be its data.
func hasSideData(f *os.File) bool {
	size, err := unix.Flistxattr(int(f.Fd()), nil)
	if err != nil || size == 0 {
		return false
	}
	names := make([]byte, size)
	if size, err = unix.Flistxattr(int(f.Fd()), names); err != nil {
		return true // the list of attributes has just grown
	}
	return slices.ContainsFunc(strings.Split(string(names[:size]), "\x00"), func(name string) bool {
		return name != "" && !slices.ContainsFunc(bookkeeping, func(start string) bool { return strings.HasPrefix(name, start) })
	})
}
