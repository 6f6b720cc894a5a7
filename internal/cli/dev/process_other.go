//go:build !linux

package dev

// runningCommands finds nothing: here, nodes are known by their locks alone.
func runningCommands(string) []int { return nil }
