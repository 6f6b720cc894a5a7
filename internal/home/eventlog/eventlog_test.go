package eventlog

import (
	"os"
	"slices"
	"strings"
	"sync"
	"testing"

	"baton/internal/lab/kit/treetest"
)

func entries(t *testing.T, l Log, stream string) (all []int) {
	t.Helper()
	treetest.Must(t, Read(l, func(s string) bool { return s == stream }, func(line Line[int]) { all = append(all, line.Entry) }))
	return all
}

func TestWritersSideBySideLoseNothing(t *testing.T) {
	l, streams, want := Log{t.TempDir()}, []string{"a", "ab", "b", "c"}, []int{1, 2, 3, 4, 5}
	var writers sync.WaitGroup
	for _, stream := range streams {
		writers.Go(func() {
			for _, n := range want {
				if err := Append(l, stream, n); err != nil {
					t.Error(err)
				}
			}
		})
	}
	writers.Wait()
	for _, stream := range streams {
		if got := entries(t, l, stream); !slices.Equal(got, want) {
			t.Errorf("stream %s has %v", stream, got)
		}
	}
}

func TestALineCutAtAnyByteHarmsNoOther(t *testing.T) {
	l := Log{t.TempDir()}
	treetest.Must(t, Append(l, "a", 11, 22))
	whole, err := os.ReadFile(l.Path())
	treetest.Must(t, err)
	for cut := range whole {
		treetest.Must(t, os.WriteFile(l.Path(), whole[:cut], 0o600))
		treetest.Must(t, Append(l, "a", 33))
		want := slices.Concat([]int{11, 22}[:strings.Count(string(whole[:cut]), "}")], []int{33})
		if got := entries(t, l, "a"); !slices.Equal(got, want) {
			t.Errorf("cut at %d, the log has %v, want %v", cut, got, want)
		}
	}
}
