//go:build !linux

package tree

// LargeFile is a flag that only Linux needs.
const LargeFile = 0
