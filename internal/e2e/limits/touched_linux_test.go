package limits

import (
	"errors"
	"fmt"
	"io"
	"os"
	"regexp"
	"strconv"
	"syscall"
	"testing"

	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
)

// touched returns the most of its store that a record node read or wrote during work, by the
// kernel's count of the mapped pages in use. Unlike a time, that is the same on a busy machine.
//
// The first read of a page that is not mapped yet counts its 15 neighbours too. So each store is
// mapped whole beforehand, which takes root, unless it is as large as with -full. A store that outgrows its mapping
// gets a new and empty one, and then its count says nothing.
func (p *play) touched(work func()) (most int64) {
	if !p.alone {
		work()
		return 0
	}
	records := p.Records()
	mapped := make([]int64, len(records))
	for i, node := range records {
		if !*full && os.Geteuid() == 0 {
			mapped[i] = mapWhole(p.t, node)
		}
		ct.Check(p.t, os.WriteFile(fmt.Sprintf("/proc/%d/clear_refs", node.PID()), []byte("1"), 0))
	}
	work()
	for i, node := range records {
		if m := storeMapping(p.t, node); m.resident < mapped[i] {
			p.remapped = true
		} else {
			most = max(most, m.referenced)
		}
	}
	return most
}

// A mapping is a file in a process's memory. Its sizes are in bytes.
type mapping struct {
	path                              string
	start, size, resident, referenced int64
}

var storeInSmaps = regexp.MustCompile(`(?ms)^([0-9a-f]+)-[^/\n]*(/[^\n]*/record\.db)\nSize: +(\d+) kB.*?\nRss: +(\d+) kB.*?\nReferenced: +(\d+) kB`)

func storeMapping(t *testing.T, node *cluster.Node) mapping {
	found := storeInSmaps.FindStringSubmatch(string(ct.Must(os.ReadFile(fmt.Sprintf("/proc/%d/smaps", node.PID())))(t)))
	if found == nil {
		t.Fatalf("%s has not mapped its store", node.Name)
	}
	number := func(i, base int) int64 { return ct.Must(strconv.ParseInt(found[i], base, 64))(t) }
	return mapping{found[2], number(1, 16), number(3, 10) << 10, number(4, 10) << 10, number(5, 10) << 10}
}

// mapWhole reads a node's store through the node's own mapping, and returns its size.
func mapWhole(t *testing.T, node *cluster.Node) int64 {
	m := storeMapping(t, node)
	size := min(m.size, ct.Must(os.Stat(m.path))(t).Size())
	memory := ct.Must(os.Open(fmt.Sprintf("/proc/%d/mem", node.PID())))(t)
	defer memory.Close()
	if _, err := io.Copy(io.Discard, io.NewSectionReader(memory, m.start, size)); !errors.Is(err, syscall.EIO) { // which says that it was just mapped anew
		ct.Check(t, err)
	}
	return size
}
