package recordnode

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"baton/internal/core/statement"
	"baton/internal/lab/kit/recordtest"
)

// A start does not check all of a large file.
func TestDamageThatIsFoundLaterStopsTheStore(t *testing.T) {
	t.Parallel()
	w := recordtest.NewWorld(5)
	d := w.Offer(w.User("alice", 0), 1, statement.Offer{})
	for name, use := range map[string]func(*store) error{
		"a read":  func(s *store) error { return second(s.ballot(d.ID)) },
		"a write": func(s *store) error { return s.update(t.Context(), merging(d.Set())) },
	} {
		path := filepath.Join(t.TempDir(), StoreFile)
		s := must(openStore(path, w.Net, w.Nodes[0].ID(), present))(t)
		file := must(os.OpenFile(path, os.O_WRONLY, 0))(t)
		heads := int64(2 * os.Getpagesize())
		must(file.WriteAt(bytes.Repeat([]byte{0xa5}, int(must(file.Stat())(t).Size()-heads)), heads))(t)
		ended := make(chan error)
		go func() { ended <- s.run(t.Context()) }()
		if use(s) == nil {
			t.Fatalf("%s succeeds", name)
		}
		if err := <-ended; !errors.Is(err, errDamaged) || !strings.Contains(err.Error(), path) {
			t.Errorf("after %s the store ends with %v", name, err)
		}
		check(t, errors.Join(file.Close(), s.close()))
	}
}
