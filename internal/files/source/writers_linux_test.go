package source_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"baton/internal/core/fault"
	"baton/internal/files/source"
	"baton/internal/lab/kit/treetest"
)

// Each file is closed, open for reading, or written by a copy that stalls for a while. A scan has every file whole,
// or names just the files whose copies stall for more than a minute.
func TestAScanWaitsAMinuteForWriters(t *testing.T) {
	for seed := range uint64(40) {
		dir := film(t, treetest.Files{"a": "", "b": "", "c": "", "d": ""})
		synctest.Test(t, func(t *testing.T) {
			random := rand.New(rand.NewPCG(seed, 0))
			var late []string
			var longest time.Duration
			for _, name := range []string{"a", "b", "c", "d"} {
				path := filepath.Join(dir, name)
				file, err := os.OpenFile(path, os.O_WRONLY, 0)
				must(t, err)
				cut, stall := random.IntN(3), []time.Duration{0, 0, 0, 5 * time.Second, 55 * time.Second, 65 * time.Second}[random.IntN(6)]
				_, err = file.WriteString("clip"[:cut])
				must(t, err)
				finish := func() {
					_, err := file.WriteString("clip"[cut:])
					must(t, errors.Join(err, file.Close()))
				}
				if longest = max(longest, stall); stall > time.Minute {
					late = append(late, path)
				}
				if stall > 0 {
					time.AfterFunc(stall, finish)
					continue
				}
				finish()
				reader, err := os.Open(path)
				must(t, err)
				defer reader.Close()
			}
			began, said := time.Now(), ""
			s, err := source.ScanClosed(t.Context(), dir, source.Options{Warn: func(line string) { t.Error(line) }}, func(why string) { said = why })
			if took := time.Since(began); took > min(longest+time.Second, time.Minute) || (said == "") != (longest == 0) {
				t.Errorf("seed %d: it waited %v for a stall of %v, and said %q", seed, took, longest, said)
			}
			if refusal, ok := errors.AsType[*source.BeingWrittenError](err); late != nil {
				if !ok || !slices.Equal(refusal.Paths, late) || !fault.Local.Has(err) {
					t.Errorf("seed %d: %v, want %q", seed, err, late)
				}
			} else {
				must(t, err)
				if got, err := contents(s); got != strings.Repeat("clip", 4) || s.Close() != nil {
					t.Errorf("seed %d: %q, %v", seed, got, err)
				}
			}
			time.Sleep(longest + time.Second)
		})
	}
}

func TestAPlainScanWarnsOfAWriter(t *testing.T) {
	dir := film(t, treetest.Files{"a": "frame"})
	writer, err := os.OpenFile(filepath.Join(dir, "a"), os.O_WRONLY, 0)
	must(t, err)
	if _, warnings := scan(t, dir); !source.HasWriter(writer.Name()) || !strings.Contains(warnings, "film/a: a program has it open for writing") {
		t.Errorf("warnings: %q", warnings)
	}
	if must(t, writer.Close()); source.HasWriter(writer.Name()) {
		t.Error("a closed file has a writer")
	}
}

func TestTheProgramsOwnOutputIsNamedAtOnce(t *testing.T) {
	dir := film(t, treetest.Files{"a": "frame"})
	log, err := os.Create(filepath.Join(dir, "nohup.out"))
	must(t, err)
	defer log.Close()
	defer func(was *os.File) { os.Stderr = was }(os.Stderr)
	os.Stderr = log
	opts := source.Options{Warn: func(string) {}}
	_, err = source.ScanClosed(t.Context(), dir, opts, func(why string) { t.Fatal("it waits:", why) })
	treetest.Refused(t, err, "nohup.out: this program's own output")
	opts.Exclude = []string{"nohup.out"}
	s, err := source.ScanClosed(t.Context(), dir, opts, nil)
	must(t, err)
	must(t, s.Close())
}

func TestAPipeIsCalledOne(t *testing.T) {
	r, w, err := os.Pipe()
	must(t, err)
	_, err = source.Scan(t.Context(), fmt.Sprint("/dev/fd/", r.Fd()), source.Options{})
	treetest.Refused(t, err, "baton can't send a pipe")
	must(t, errors.Join(r.Close(), w.Close()))
}
