package web

import (
	"path/filepath"
	"testing"
	"testing/synctest"
)

func TestARowKeepsItsDataWhileItsFolderDoesNotAnswer(t *testing.T) {
	h, out := &seat{dir: t.TempDir()}, t.TempDir()
	synctest.Test(t, func(t *testing.T) {
		ts, err := openTransfers(h)
		if err != nil {
			t.Fatal(err)
		}
		defer ts.close()
		row := &transfer{Job: job{Path: []byte(out), Receive: &receiveJob{}}, Hidden: []byte(filepath.Join(out, "gone"))}
		row.State, row.Leftover = stopped, true
		ts.list = append(ts.list, row)
		back := make(chan bool)
		if _, answered := lookInto(out, func() bool { return <-back }); answered {
			t.Error("a look that hangs has an answer")
		}
		if ts.findLeftovers(); !row.Leftover {
			t.Error("the folder was looked at beside a call that hangs")
		}
		close(back)
		synctest.Wait()
		if ts.findLeftovers(); row.Leftover {
			t.Error("the folder is not looked at once it answers")
		}
	})
}
