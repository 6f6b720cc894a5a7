// Package windows runs the Windows builds of other packages' tests, under Wine.
package windows

import (
	"io/fs"
	"path/filepath"
	"strings"
	"testing"

	ct "baton/internal/lab/kit/clustertest"
	"baton/internal/lab/kit/wine"
)

func TestMain(m *testing.M) { ct.Main(m) }

func TestTheTestsOfFilesPassUnderWine(t *testing.T) {
	t.Parallel()
	// Reading the folders outdates the cached result when a test there changes.
	for _, folder := range []string{"files", "system/disk", "web"} {
		ct.Check(t, filepath.WalkDir("../../"+folder, func(_ string, _ fs.DirEntry, err error) error { return err }))
	}
	windows := wine.Start(t)
	log := windows.Go(t, "test", "-exec", "wine", "-tags", "long", "-count", "1", "-timeout", "25m", "-p", "2", "-v", "baton/internal/files/...")
	log += "\n" + windows.Go(t, "test", "-exec", "wine", "-count", "1", "-v", "-run", "EveryDrive|Private", "baton/internal/web", "baton/internal/system/disk")
	for _, test := range []string{"TestOtherWritersAreLockedOut", "TestWritersAreKeptOutOrElseTheirFileIsReadTwice", "TestBrowseOffersEveryDrive", "TestPrivateModesKeepOthersOut"} { // which only the Windows build has
		if !strings.Contains(log, "--- PASS: "+test) {
			t.Errorf("%s has not run:\n%s", test, log)
		}
	}
	t.Logf("%d tests passed, and %d were skipped", strings.Count(log, "\n--- PASS"), strings.Count(log, "\n--- SKIP"))
}
