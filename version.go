package baton

import (
	"cmp"
	"runtime/debug"
)

// release is set by the linker in a release build.
var release string

// Version returns baton's version: that of a release, or the one that the Go tool derives.
func Version() string {
	var derived string
	if info, ok := debug.ReadBuildInfo(); ok {
		for _, module := range append(info.Deps, &info.Main) {
			if module.Path == "baton" {
				derived = module.Version
			}
		}
	}
	return cmp.Or(release, derived, "(devel)")
}
