// Package baddisk gives tests a real file system on a device whose writes fail
// on demand. It needs Linux and root.
package baddisk
