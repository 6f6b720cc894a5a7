package source

import (
	"io/fs"
	"os"
	"slices"
	"strings"
	"sync"
	"syscall"

	"golang.org/x/sys/windows"

	"baton/internal/files/tree"
)

// maxGuards bounds the kernel's memory for open files. Further files are read twice.
const maxGuards = 200_000

var reOpenFile = windows.NewLazySystemDLL("kernel32.dll").NewProc("ReOpenFile")

// guards hold files open, and share them only with readers. Windows refuses such a handle while the file has a writer
// or a writable map, and then refuses whoever would write, rename or delete the file. See CreateFileW.
type guards struct {
	mu   sync.Mutex // for add, which only the scan calls
	held map[int]*os.File
}

// add reports whether entry i, which is open as file, is guarded from now on.
func (g *guards) add(i int, file *os.File, info fs.FileInfo) bool {
	if !isOnOwnDisk(file, info) {
		return false
	}
	handle, _, _ := reOpenFile.Call(file.Fd(), windows.GENERIC_READ, windows.FILE_SHARE_READ, 0)
	if windows.Handle(handle) == windows.InvalidHandle {
		return false
	}
	held := os.NewFile(handle, file.Name())
	g.mu.Lock()
	defer g.mu.Unlock()
	if len(g.held) == maxGuards {
		_ = held.Close() // it was only read
		return false
	} else if g.held == nil {
		g.held = map[int]*os.File{}
	}
	g.held[i] = held
	return true
}

// holds reports whether entry i, which info describes, is still the file that is held. It is not once its drive was unplugged.
func (g *guards) holds(_ *tree.Tree, i int, info fs.FileInfo) bool {
	held, err := g.held[i].Stat()
	return err == nil && os.SameFile(held, info)
}

func (g *guards) release() {
	for _, held := range g.held {
		_ = held.Close() // it was only read
	}
}

// isOnOwnDisk reports whether every write to file must pass this computer's kernel. That is not so for shares, cluster
// file systems and cloud drives, of which some call themselves NTFS or FAT32 but have no disk volume.
func isOnOwnDisk(file *os.File, info fs.FileInfo) bool {
	const (
		inCloud              = windows.FILE_ATTRIBUTE_REPARSE_POINT | windows.FILE_ATTRIBUTE_OFFLINE | windows.FILE_ATTRIBUTE_RECALL_ON_DATA_ACCESS
		withDevice, asOpened = 0x2, 0x8 // VOLUME_NAME_NT, FILE_NAME_OPENED
	)
	if data, _ := info.Sys().(*syscall.Win32FileAttributeData); data.FileAttributes&inCloud != 0 {
		return false
	}
	var text [2048]uint16 // a file with a longer path is read twice
	handle, room := windows.Handle(file.Fd()), uint32(len(text))
	n, err := windows.GetFinalPathNameByHandle(handle, &text[0], room, withDevice|asOpened)
	if err != nil || n >= room || !strings.HasPrefix(windows.UTF16ToString(text[:n]), `\Device\HarddiskVolume`) {
		return false
	}
	err = windows.GetVolumeInformationByHandle(handle, nil, 0, nil, nil, nil, &text[0], room)
	return err == nil && slices.Contains([]string{"NTFS", "ReFS", "exFAT", "FAT32", "FAT"}, windows.UTF16ToString(text[:]))
}
