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
	ct.Check(t, filepath.WalkDir("../../files", func(_ string, _ fs.DirEntry, err error) error { return err }))
	log := wine.Start(t).Go(t, "test", "-exec", "wine", "-tags", "long", "-count", "1", "-p", "2", "-v", "baton/internal/files/...")
	for _, test := range []string{"TestOtherWritersAreLockedOut", "TestWritersAreKeptOutOrElseTheirFileIsReadTwice"} { // which only the Windows build has
		if !strings.Contains(log, "--- PASS: "+test) {
			t.Errorf("%s has not run:\n%s", test, log)
		}
	}
	t.Logf("%d tests passed, and %d were skipped", strings.Count(log, "\n--- PASS"), strings.Count(log, "\n--- SKIP"))
}
