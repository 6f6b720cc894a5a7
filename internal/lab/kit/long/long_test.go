package long

import (
	"flag"
	"os"
	"path/filepath"
	"testing"
)

func TestTheQuickRunNotesWhatItLeaves(t *testing.T) {
	if tagged {
		t.Skip("this build has no quick run")
	}
	pattern := flag.Lookup("test.run").Value
	defer pattern.Set(pattern.String()) //nolint:errcheck // any text will do
	_ = pattern.Set("")
	left := filepath.Join(t.TempDir(), "left")
	t.Setenv("BATON_TEST_LEFT", left)

	t.Run("skipped", func(t *testing.T) { Only(t); t.Error("it was not skipped") })
	t.Run("shortened", func(*testing.T) { Or(2, 1) })
	t.Run("shortened by a function that names no test", shorten)
	own := folder + "\t" + t.Name() + "\n"
	if got, err := os.ReadFile(left); string(got) != own+own+folder+"\t.*\n" {
		t.Errorf("it notes %q, %v", got, err)
	}
}

func shorten(*testing.T) { Or(2, 1) }
