package dest

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"sync"
	"sync/atomic"
	"testing"
)

func TestOnlyOneOfManyRenamesGetsAFreeName(t *testing.T) {
	dir, err := os.OpenRoot(t.TempDir())
	must(t, err)
	defer dir.Close()
	for round := range 300 {
		var renames sync.WaitGroup
		var winners atomic.Int32
		start := make(chan struct{})
		for n := range 6 {
			from := fmt.Sprint(round, "-", n)
			must(t, dir.WriteFile(from, nil, 0o600))
			renames.Go(func() {
				<-start
				if err := (disk{}).renameNew(dir, from, fmt.Sprint(round)); err == nil {
					winners.Add(1)
				} else if !errors.Is(err, fs.ErrExist) {
					t.Error(err)
				}
			})
		}
		close(start)
		if renames.Wait(); winners.Load() != 1 {
			t.Fatalf("%d renames got the name", winners.Load())
		}
	}
}
