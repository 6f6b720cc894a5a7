package web

import (
	"path/filepath"
	"testing"

	"baton/internal/lab/kit/treetest"
)

func TestATypedPathMeansWhatItMeansToTheSystem(t *testing.T) {
	top := treetest.Write(t, t.TempDir(), treetest.Files{
		"raid/job": treetest.Folder, "raid/Reel/final": "", "desk/job": treetest.Symlink("../raid/job"), "desk/Reel/draft": "",
	})
	t.Setenv("HOME", filepath.Join(top, "desk"))
	for _, typed := range []string{top + "/desk/job/../Reel", "~/job/../Reel"} {
		if got, err := browse(t.Context(), folderQuery{Place: place{Text: typed}}); err != nil || got.Rows[0].Name != "final" {
			t.Errorf("%s holds %+v, %v", typed, got.Rows, err)
		}
	}
}
