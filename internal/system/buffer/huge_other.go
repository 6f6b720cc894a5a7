//go:build !linux

package buffer

func preferHugePages(uintptr, int) {}
