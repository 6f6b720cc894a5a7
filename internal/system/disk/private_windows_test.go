package disk_test

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"golang.org/x/sys/windows"

	"baton/internal/system/disk"
)

// openToAll reports whether path's rights name Everyone.
func openToAll(t *testing.T, path string) bool {
	t.Helper()
	rights, err := windows.GetNamedSecurityInfo(path, windows.SE_FILE_OBJECT, windows.DACL_SECURITY_INFORMATION)
	if err != nil {
		t.Fatal(err)
	}
	return strings.Contains(rights.String(), ";WD)")
}

func TestPrivateModesKeepOthersOut(t *testing.T) {
	shared := t.TempDir()
	rights, _ := windows.SecurityDescriptorFromString("D:(A;OICI;FA;;;WD)")
	list, _, _ := rights.DACL()
	at := func(name string) string { return filepath.Join(shared, name) }
	err := errors.Join(
		windows.SetNamedSecurityInfo(shared, windows.SE_FILE_OBJECT, windows.DACL_SECURITY_INFORMATION, nil, nil, list, nil),
		disk.MkdirAll(at("home/work"), 0o700), disk.MkdirAll(at("public"), 0o755),
		disk.WriteFile(at("key"), []byte("secret"), 0o600), disk.WriteFile(at("proof"), []byte("public"), 0o644))
	if err != nil {
		t.Fatal(err)
	}
	for name, want := range map[string]bool{"home": false, "home/work": false, "key": false, "public": true, "proof": true} {
		if got := openToAll(t, at(name)); got != want {
			t.Errorf("%s is open to all: %v", name, got)
		}
	}
	if _, err := (disk.System{}).OpenFile(at("key"), os.O_RDWR|os.O_CREATE|os.O_EXCL, 0o600); !errors.Is(err, fs.ErrExist) {
		t.Errorf("creating the key anew: %v", err)
	}
	file, err := disk.System{}.OpenFile(at("key"), os.O_RDWR|os.O_CREATE, 0o600)
	if err == nil {
		err = file.Close()
	}
	if data, _ := disk.ReadFile(at("key")); err != nil || string(data) != "secret" {
		t.Errorf("opened again, the key holds %q: %v", data, err)
	}
}

func TestADriveIsNoScheme(t *testing.T) {
	if err := disk.RefuseURL("C://in"); err != nil {
		t.Error(err)
	}
}
