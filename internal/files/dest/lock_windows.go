package dest

import (
	"errors"
	"io"
	"os"
	"path/filepath"

	"golang.org/x/sys/windows"

	"baton/internal/core/digest"
	"baton/internal/core/listing"
)

// lockFolder opens a file beside the folder and shares it with nobody, since Windows locks no folders.
// Windows deletes the file once it is closed, also after a kill. It is named like partial data, so a send skips it.
func lockFolder(_ volume, path string) (_ io.Closer, taken bool) {
	sum := digest.Sum("folder's lock", []byte(listing.Fold(filepath.Base(path))))
	path = filepath.Join(filepath.Dir(path), ".baton-lock-"+sum.String()[:16]+".partial")
	name, err := windows.UTF16PtrFromString(path)
	if err != nil {
		return nil, false
	}
	handle, err := windows.CreateFile(name, windows.GENERIC_WRITE, 0, nil, windows.OPEN_ALWAYS,
		windows.FILE_ATTRIBUTE_HIDDEN|windows.FILE_FLAG_DELETE_ON_CLOSE|windows.FILE_FLAG_OPEN_REPARSE_POINT, 0)
	if err != nil {
		return nil, errors.Is(err, windows.ERROR_SHARING_VIOLATION)
	}
	return os.NewFile(uintptr(handle), path), false
}
