package tree_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"testing"

	"baton/internal/core/listing"
	"baton/internal/files/tree"
	"baton/internal/lab/kit/long"
)

func TestAFileOfOver2GiBIsReadInAFolder(t *testing.T) {
	const size = 3 << 30
	top := t.TempDir()
	path := filepath.Join(top, "reel")
	if err := os.WriteFile(path, nil, 0o600); err != nil {
		t.Fatal(err)
	} else if err := os.Truncate(path, size); err != nil {
		t.Fatal(err)
	}
	files := tree.New(top, &listing.Listing{Name: "top", Entries: []listing.Entry{{Kind: listing.Folder}, {Kind: listing.File, Name: "reel", Size: size}}})
	defer files.Release()
	if err := files.ReadAt(1, make([]byte, 10), size-10); err != nil {
		t.Error(err)
	}
}

func TestA32BitBuildReadsItToo(t *testing.T) {
	if long.Only(t); runtime.GOARCH != "amd64" {
		t.Skip("it needs a machine that runs 386 programs")
	}
	test := exec.CommandContext(t.Context(), "go", "test", "-count=1", "-run", "Over2GiB", ".")
	test.Env = append(os.Environ(), "GOARCH=386", "CGO_ENABLED=0")
	if said, err := test.CombinedOutput(); err != nil {
		t.Errorf("%v:\n%s", err, said)
	}
}
