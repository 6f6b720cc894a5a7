//go:build !linux

package dev

// runningCommands finds nothing: here, nodes are known by their locks alone.
func runningCommands(string) []int { return nil }

// lockedBy trusts the process id that the lock file names.
func lockedBy(_ string, named int) int { return named }

func runningPages(string) []int { return nil }
