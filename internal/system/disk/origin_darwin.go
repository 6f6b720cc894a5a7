package disk

import "syscall"

func originOf(path string) Origin {
	var stat syscall.Stat_t
	if syscall.Lstat(path, &stat) != nil {
		return Origin{}
	}
	return Origin{Number: stat.Ino, Made: stat.Birthtimespec.Nano()}
}
