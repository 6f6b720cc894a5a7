//go:build !windows

package disk

import "io/fs"

// DriveTops returns nothing here, where every drive is a folder below one root.
func DriveTops() []string { return nil }

func isHidden(entry fs.DirEntry) bool { return entry.Name()[0] == '.' }
