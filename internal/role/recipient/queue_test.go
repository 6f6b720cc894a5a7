package recipient

import (
	"strconv"
	"testing"

	"baton/internal/home"
	"baton/internal/home/memo"
)

func TestAReceiveSeesEachOneThatWaits(t *testing.T) {
	h := &home.Home{Dir: t.TempDir()}
	var dirs []string
	var quits []func()
	for i := range 3 * mostOwnLocks {
		dir, err := h.WorkDir(memo.Kind, strconv.Itoa(i))
		check(t, err)
		dirs, quits = append(dirs, dir), append(quits, waitInCompany(h, dir))
	}
	for i, dir := range dirs {
		if !joinCompany(h, dir).leave() {
			t.Errorf("a receive of number %d would end the hold of the one that waits", i)
		}
		quits[i]()
	}
	for i, dir := range dirs {
		if joinCompany(h, dir).leave() {
			t.Errorf("number %d still seems to wait", i)
		}
	}
}
