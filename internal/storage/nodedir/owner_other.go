//go:build !unix

package nodedir

// ActAsOwner does nothing: here, a new file takes its rights from its folder.
func ActAsOwner(string) error { return nil }

// AsCaller runs work.
func AsCaller(work func() error) error { return work() }

// IsRoots reports false, since no process here takes on another user.
func IsRoots(string) bool { return false }
