//go:build !linux

package tree

// largeFile is a flag that only Linux needs.
const largeFile = 0
