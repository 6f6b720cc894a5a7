package tree

import "golang.org/x/sys/unix"

// largeFile is a flag that a 32-bit program needs to open a file of over 2 GiB, and that [os.Root] leaves out.
const largeFile = unix.O_LARGEFILE
