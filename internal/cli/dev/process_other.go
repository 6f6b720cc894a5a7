//go:build !linux

package dev

// runningCommands finds nothing: here, nodes are known by their locks alone.
func runningCommands(string) []int { return nil }

// lockedBy takes the lock's word for who holds it.
func lockedBy(_ string, named int) int { return named }
