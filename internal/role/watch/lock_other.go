//go:build !linux

package watch

func locksFolders(string) bool { return false }
