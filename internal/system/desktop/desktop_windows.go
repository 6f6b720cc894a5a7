// Package desktop hands addresses to the user's own programs.
package desktop

import (
	"runtime"

	"golang.org/x/sys/windows"
)

// Open shows url in the default browser.
func Open(url string) error {
	address, err := windows.UTF16PtrFromString(url)
	if err != nil {
		return err
	}
	runtime.LockOSThread() // the shell's handlers may use COM, which is set up for one thread
	defer runtime.UnlockOSThread()
	if windows.CoInitializeEx(0, windows.COINIT_APARTMENTTHREADED|windows.COINIT_DISABLE_OLE1DDE) == nil {
		defer windows.CoUninitialize()
	}
	return windows.ShellExecute(0, nil, address, nil, nil, windows.SW_SHOWNORMAL)
}
