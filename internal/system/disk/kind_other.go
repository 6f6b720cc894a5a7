//go:build !linux

package disk

// IsLocal reports whether dir is known to be this machine's alone, which only Linux tells.
func IsLocal(string) bool { return false }
