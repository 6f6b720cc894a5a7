package tree

import "golang.org/x/sys/unix"

// LargeFile is a flag that a 32-bit program needs to open a file of over 2 GiB, and that [os.Root] leaves out.
const LargeFile = unix.O_LARGEFILE
