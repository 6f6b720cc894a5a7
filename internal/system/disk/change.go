package disk

// A Change is what the system keeps of a file's last change, and a program can't simply set back.
type Change struct {
	Time  int64  // in nanoseconds since 1970
	Count uint64 // moves with each change of the contents; 0 where there is no such number
}
