package disk

import "golang.org/x/sys/unix"

func originOf(path string) Origin {
	var stat unix.Statx_t
	if unix.Statx(unix.AT_FDCWD, path, unix.AT_SYMLINK_NOFOLLOW|unix.AT_NO_AUTOMOUNT, unix.STATX_INO|unix.STATX_BTIME, &stat) != nil || stat.Mask&unix.STATX_BTIME == 0 {
		return Origin{}
	}
	return Origin{Number: stat.Ino, Made: stat.Btime.Sec*1e9 + int64(stat.Btime.Nsec)}
}
