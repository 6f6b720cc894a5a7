package web

import (
	"path/filepath"
	"slices"
	"testing"
)

func TestBrowseOffersEveryDrive(t *testing.T) {
	dir := t.TempDir()
	got, err := browse(t.Context(), folderQuery{Place: place{Text: dir}})
	if err != nil {
		t.Fatal(err)
	}
	for letter := 'A'; letter <= 'Z'; letter++ {
		name := string(letter) + ":"
		i := slices.IndexFunc(got.Drives, func(drive localEntry) bool { return drive.Name == name })
		if describe(name+`\`).Folder && i < 0 {
			t.Errorf("%s is not among %+v", name, got.Drives)
		} else if name == filepath.VolumeName(dir) {
			if top, err := browse(t.Context(), folderQuery{Place: got.Drives[i].Place}); err != nil || len(top.Trail) != 1 || top.Total == 0 {
				t.Errorf("%s opens as %+v, %v", name, top, err)
			}
		}
	}
}
