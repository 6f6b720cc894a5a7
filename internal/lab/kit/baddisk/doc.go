// Package baddisk gives tests a real file system on a device whose writes and reads fail
// on demand. It needs Linux and root.
package baddisk
