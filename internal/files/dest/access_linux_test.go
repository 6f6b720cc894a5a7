package dest

import (
	"encoding/binary"
	"os"
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"

	"baton/internal/lab/kit/treetest"
)

func TestNoAccessListOpensOldFiles(t *testing.T) {
	// As after setfacl -m u:4002:rx,g::-,o::-. Each entry has a tag, rights and an id.
	list := binary.LittleEndian.AppendUint32(nil, 2)
	for _, e := range [][3]uint32{{0x01, 7, 0}, {0x02, 5, 4002}, {0x04, 0, 0}, {0x10, 5, 0}, {0x20, 0, 0}} {
		list = binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint32(list, e[0]|e[1]<<16), e[2])
	}
	v1, v2 := pack(t, files{"film/a": "1", "film/cut": "1"}), pack(t, files{"film/a": "1"})
	for attribute, folder := range map[string]string{"system.posix_acl_access": "film", "system.posix_acl_default": "."} {
		out := treetest.Write(t, t.TempDir(), v1.files)
		must(t, os.Chmod(filepath.Join(out, "film"), 0o750))
		if err := unix.Setxattr(filepath.Join(out, folder), attribute, list, 0); err != nil {
			t.Skip("this drive has no access lists:", err)
		}
		now, err := os.Stat(filepath.Join(commitAndClose(t, out, v2, v2.over(v1)), "film"))
		if must(t, err); now.Mode().Perm() != 0o700 {
			t.Errorf("with %s, the old files' folder is %v", attribute, now.Mode())
		}
	}
}
