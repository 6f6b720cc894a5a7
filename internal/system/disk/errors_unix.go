//go:build unix

package disk

import "syscall"

var (
	passingErrors = []error{syscall.EMFILE, syscall.ENFILE, syscall.ENOMEM, syscall.ENOBUFS, syscall.EINTR, syscall.EAGAIN}
	fullErrors    = []error{syscall.ENOSPC, syscall.EDQUOT}
)
