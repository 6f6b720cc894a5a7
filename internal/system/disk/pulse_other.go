//go:build !linux

package disk

func deviceWork(string) (served uint64, busy bool) { return 0, false }
