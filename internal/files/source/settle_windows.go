package source

import (
	"errors"
	"os"

	"golang.org/x/sys/windows"
)

type volumes struct{}

// keepsChangeTimes is false on Windows, where a program can put every time back, and mapped writes may move none.
func (*volumes) keepsChangeTimes(*os.File) bool { return false }

func (*volumes) cleanMappedPages(*os.File) bool { return false }

// hasWriter asks for a handle that shares the file with all but writers. A file server decides that for all its clients.
func (*volumes) hasWriter(file *os.File) (written, known bool) {
	handle, _, err := reOpenFile.Call(file.Fd(), windows.GENERIC_READ, windows.FILE_SHARE_READ|windows.FILE_SHARE_DELETE, 0)
	if windows.Handle(handle) == windows.InvalidHandle {
		written = errors.Is(err, windows.ERROR_SHARING_VIOLATION)
		return written, written
	}
	_ = windows.CloseHandle(windows.Handle(handle)) // nothing was done with it
	return false, true
}

func awaitWrite(*os.File) bool { return true }
