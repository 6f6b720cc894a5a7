package disk

import (
	"os"
	"unsafe"

	"golang.org/x/sys/windows"
)

// ChangeOf returns the change time, which package os does not report. Windows need not update it until a writer has
// closed the file.
func ChangeOf(f *os.File) (Change, error) {
	var basic struct { // FILE_BASIC_INFO
		_       [3]int64
		changed windows.Filetime
		_       [2]uint32
	}
	//nolint:gosec // the call takes any class of information
	err := windows.GetFileInformationByHandleEx(windows.Handle(f.Fd()), windows.FileBasicInfo, (*byte)(unsafe.Pointer(&basic)), uint32(unsafe.Sizeof(basic)))
	return Change{Time: basic.changed.Nanoseconds()}, err
}
