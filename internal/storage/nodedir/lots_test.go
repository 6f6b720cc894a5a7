package nodedir

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
)

func TestADriveThatIsDueOnTheWayToTheLotsMustBeMounted(t *testing.T) {
	n := markedNode(t)
	must(t, os.Mkdir(n.lotsPath(), 0o700))
	store, err := filepath.EvalSymlinks(n.StoreDir)
	must(t, err)
	for folder, want := range map[string]error{
		filepath.Join(store, LotsFolder): ErrNoStore,
		store:                            ErrNoStore,
		filepath.Join(store, "other"):    nil,
		filepath.Dir(store):              nil, // the key is there too
	} {
		if err := n.CheckMounted(func(path string) bool { return path == folder }); !errors.Is(err, want) {
			t.Errorf("with a drive due on %s the check gives %v", folder, err)
		}
	}
}
