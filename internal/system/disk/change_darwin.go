package disk

import (
	"os"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// ChangeOf has the generation count of APFS and HFS+, which is 0 while the file is mapped. See getattrlist(2).
func ChangeOf(f *os.File) (Change, error) {
	var stat unix.Stat_t
	if err := unix.Fstat(int(f.Fd()), &stat); err != nil {
		return Change{}, err
	}
	change := Change{Time: stat.Ctim.Nano()}
	asked := unix.Attrlist{Bitmapcount: unix.ATTR_BIT_MAP_COUNT, Commonattr: unix.ATTR_CMN_GEN_COUNT}
	var got struct{ length, count uint32 }
	//nolint:gosec // the call has no wrapper
	_, _, errno := syscall.Syscall6(syscall.SYS_FGETATTRLIST, f.Fd(), uintptr(unsafe.Pointer(&asked)), uintptr(unsafe.Pointer(&got)), unsafe.Sizeof(got), unix.FSOPT_ATTR_CMN_EXTENDED, 0)
	if errno == 0 && uintptr(got.length) == unsafe.Sizeof(got) {
		change.Count = uint64(got.count)
	}
	return change, nil
}
