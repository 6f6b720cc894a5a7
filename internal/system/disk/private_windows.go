package disk

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"sync"
	"unsafe"

	"golang.org/x/sys/windows"
)

// privateRights gives access to the same accounts as a user's profile folder does: the user, the administrators and
// the system. It adds the owner, who on a share may be a different account from the one that is signed in here.
// Nothing is inherited from above, and everything below inherits these rights.
var privateRights = sync.OnceValues(func() (*windows.SecurityAttributes, error) {
	me, err := windows.GetCurrentProcessToken().GetTokenUser()
	if err != nil {
		return nil, err
	}
	rights, err := windows.SecurityDescriptorFromString(
		fmt.Sprintf("D:P(A;OICI;FA;;;%s)(A;OICI;FA;;;OW)(A;OICI;FA;;;BA)(A;OICI;FA;;;SY)", me.User.Sid))
	return &windows.SecurityAttributes{Length: uint32(unsafe.Sizeof(windows.SecurityAttributes{})), SecurityDescriptor: rights}, err
})

func isPrivate(perm fs.FileMode) bool { return perm&0o077 == 0 }

// createPrivate gives the rights in the call that creates path. A handle that
// somebody opened before a later change of the rights would keep its access.
func createPrivate(op, path string, create func(*uint16, *windows.SecurityAttributes) error) error {
	name, nameErr := windows.UTF16PtrFromString(path)
	rights, err := privateRights()
	if err = errors.Join(nameErr, err); err == nil {
		err = create(name, rights)
	}
	if err != nil {
		return &fs.PathError{Op: op, Path: path, Err: err}
	}
	return nil
}

func mkdirAll(path string, perm fs.FileMode) error {
	path = filepath.Clean(path)
	if _, err := os.Stat(path); isPrivate(perm) && errors.Is(err, fs.ErrNotExist) && filepath.Dir(path) != path {
		if err := mkdirAll(filepath.Dir(path), perm); err != nil {
			return err
		}
		if err := createPrivate("mkdir", path, windows.CreateDirectory); !errors.Is(err, fs.ErrExist) {
			return err
		}
	}
	return os.MkdirAll(path, perm)
}

func openFile(path string, flag int, perm fs.FileMode) (*os.File, error) {
	if flag&os.O_CREATE == 0 || !isPrivate(perm) {
		return os.OpenFile(path, flag, perm)
	}
	err := createPrivate("open", path, func(name *uint16, rights *windows.SecurityAttributes) error {
		handle, err := windows.CreateFile(name, windows.GENERIC_WRITE, shareAll, rights, windows.CREATE_NEW, windows.FILE_ATTRIBUTE_NORMAL, 0)
		if err != nil {
			return err
		}
		return windows.CloseHandle(handle)
	})
	if err != nil && (flag&os.O_EXCL != 0 || !errors.Is(err, fs.ErrExist)) {
		return nil, err
	}
	return os.OpenFile(path, flag&^(os.O_CREATE|os.O_EXCL), perm)
}
