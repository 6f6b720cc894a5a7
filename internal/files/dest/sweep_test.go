//go:build linux

package dest

import (
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
)

// A sweptDisk tells of each run that is sent on its way.
type sweptDisk struct {
	disk
	started chan int64
	failure error // of waiting for one
}

func (sweptDisk) writesBack(string) bool { return true }

func (v sweptDisk) writeBack(_ *os.File, off, _ int64, wait bool) error {
	if wait {
		return v.failure
	}
	v.started <- off / runBytes
	return nil
}

func TestARunGoesToTheDiskOnceItIsWhole(t *testing.T) {
	const piece = runBytes / 2
	p, v := pack(t, files{"film": noise(4*runBytes + 1)}), sweptDisk{started: make(chan int64, 5)}
	out := t.TempDir()
	d, err := open(t.Context(), out, p.listing, Options{}, v)
	must(t, err)
	defer d.Close()
	var runs []int64
	for _, pieces := range [][]int64{{6, 0, 3, 4, 2}, {7}, {5}, {1}} {
		for _, i := range pieces {
			must(t, d.WriteAt(p.contents[i*piece:][:piece], i*piece))
		}
		runs = append(runs, <-v.started)
	}
	must(t, d.WriteAt(p.contents[4*runBytes:], 4*runBytes))
	_, err = d.Commit(t.Context(), p.check)
	must(t, err)
	if runs = append(runs, <-v.started); !slices.Equal(runs, []int64{1, 3, 2, 0, 4}) {
		t.Errorf("the runs went in the order %v", runs)
	}
	must(t, d.Finish())
	expect(t, out, p.files)
}

// The system tells of a failed write only once, so the commit's sync would pass.
func TestAWriteThatFailsInTheSweepFailsTheReceive(t *testing.T) {
	p := pack(t, files{"film": noise(2 * runBytes)})
	_, err := p.receive(t.Context(), t.TempDir(), Options{}, sweptDisk{started: make(chan int64, 2), failure: syscall.EIO})
	refused(t, err, "input/output error")
}

// A namingDisk tells the name of each file that is sent on its way.
type namingDisk struct {
	disk
	started chan string
}

func (namingDisk) writesBack(string) bool     { return true }
func (namingDisk) syncAllReports(string) bool { return true }

func (v namingDisk) writeBack(f *os.File, _, _ int64, wait bool) error {
	if !wait {
		v.started <- filepath.Base(f.Name())
	}
	return nil
}

func TestSmallFilesGoToTheDiskInThePackagesOrder(t *testing.T) {
	frame := noise(tinyFileBytes)
	p, v := pack(t, files{"film/a": frame, "film/b": frame, "film/c": frame, "film/d": frame}), namingDisk{started: make(chan string, 8)}
	d, err := open(t.Context(), t.TempDir(), p.listing, Options{}, v)
	must(t, err)
	defer d.Close()
	for _, i := range []int64{2, 0, 3, 1} {
		must(t, d.WriteAt(p.contents[i*tinyFileBytes:][:tinyFileBytes], i*tinyFileBytes))
	}
	_, err = d.Commit(t.Context(), p.check)
	must(t, err)
	var order string
	for len(v.started) > 0 {
		order += <-v.started
	}
	if order != "abcd" {
		t.Errorf("the files went in the order %q", order)
	}
}
