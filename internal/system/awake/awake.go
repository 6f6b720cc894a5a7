// Package awake keeps the computer from going to sleep by itself during a transfer.
package awake

// Hold keeps the computer awake until release is called or the process ends. The screen may still
// go dark, and the user may still close the lid. It works on macOS and Windows, and where it
// fails, the transfer only pauses while the computer sleeps.
func Hold() (release func()) { return hold() }
