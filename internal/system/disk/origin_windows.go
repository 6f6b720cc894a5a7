package disk

import "golang.org/x/sys/windows"

// originOf asks for no access, so that it is in no other program's way.
func originOf(path string) Origin {
	name, err := windows.UTF16PtrFromString(path)
	if err != nil {
		return Origin{}
	}
	handle, err := windows.CreateFile(name, 0, 0, nil, windows.OPEN_EXISTING, windows.FILE_FLAG_BACKUP_SEMANTICS|windows.FILE_FLAG_OPEN_REPARSE_POINT, 0)
	if err != nil {
		return Origin{}
	}
	defer windows.CloseHandle(handle) //nolint:errcheck // it was not even read
	var info windows.ByHandleFileInformation
	if windows.GetFileInformationByHandle(handle, &info) != nil {
		return Origin{}
	}
	return Origin{Number: uint64(info.FileIndexHigh)<<32 | uint64(info.FileIndexLow), Made: info.CreationTime.Nanoseconds()}
}
