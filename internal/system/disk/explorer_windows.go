package disk

import (
	"io/fs"
	"syscall"

	"golang.org/x/sys/windows"
)

// DriveTops returns the top folder of each drive that has a letter.
func DriveTops() (tops []string) {
	letters, _ := windows.GetLogicalDrives() // if this fails, the user can still type a path
	for letter := 'A'; letter <= 'Z'; letter++ {
		if letters&(1<<(letter-'A')) != 0 {
			tops = append(tops, string(letter)+`:\`)
		}
	}
	return tops
}

func isHidden(entry fs.DirEntry) bool {
	info, err := entry.Info()
	return err == nil && info.Sys().(*syscall.Win32FileAttributeData).FileAttributes&windows.FILE_ATTRIBUTE_HIDDEN != 0
}
