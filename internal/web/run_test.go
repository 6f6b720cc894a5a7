package web

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"baton"
	"baton/internal/system/progress"
)

// A desk runs a list of transfers with one slot, in fake time. Each receive does what the test sends it.
type desk struct {
	*testing.T
	*transfers
	steps  chan func(*progress.Tracker) error
	record baton.Status
}

func atADesk(t *testing.T, play func(*desk)) {
	user := &seat{dir: t.TempDir()}
	synctest.Test(t, func(t *testing.T) {
		d := &desk{T: t, steps: make(chan func(*progress.Tracker) error)}
		var err error
		d.transfers, err = openTransfers(user)
		d.must(err)
		defer d.close()
		d.slots, d.hold = 1, func(context.Context, baton.DeliveryID) {}
		d.read = func(context.Context, string) (baton.Status, error) { return d.record, nil }
		d.work = func(ctx context.Context, _ job) (outcome, error) {
			for {
				select {
				case step := <-d.steps:
					if err := step(progress.From(ctx)); err != nil {
						return outcome{}, err
					}
				case <-ctx.Done():
					return outcome{}, ctx.Err()
				}
			}
		}
		go d.run(t.Context())
		play(d)
	})
}

func (d *desk) must(err error) {
	d.Helper()
	if err != nil {
		d.Fatal(err)
	}
}

func (d *desk) receive(id baton.DeliveryID) {
	_, err := d.add(job{Path: []byte(d.TempDir()), Receive: &receiveJob{Delivery: id}}, transferView{Delivery: id.String(), Heading: untitled(id)}, 0)
	d.must(err)
}

func (d *desk) phase(name string, done, total int64) {
	d.steps <- func(tracker *progress.Tracker) error {
		tracker.Phase(name, total)
		tracker.Advance(done)
		return nil
	}
	time.Sleep(noteEvery + time.Second)
}

// stored returns a row as the next start would find it.
func (d *desk) stored(number int) *transfer {
	synctest.Wait()
	list, err := d.file.read()
	d.must(err)
	return list[number-1]
}

func TestARowKnowsThatItsFilesHaveArrived(t *testing.T) {
	atADesk(t, func(d *desk) {
		id := baton.DeliveryID{1}
		d.receive(id)
		if d.phase("receiving", 19, 100); d.stored(1).Done != 19 || d.stored(1).Arrived {
			d.Errorf("after a crash in the download, the row is %+v", d.stored(1).transferView)
		}
		d.phase(signing, 0, 0)
		d.must(d.steer(1, "stop", ""))
		synctest.Wait()
		d.must(d.steer(1, "resume", ""))
		d.phase("finding the delivery", 0, 0)
		d.must(d.steer(1, "stop", ""))
		synctest.Wait()
		d.settle(baton.Status{Delivery: id, Standing: baton.Cancelled})
		if row := d.stored(1); row.State != cancelled || !row.Arrived {
			d.Errorf("after a cancel, the row is %+v", row.transferView)
		}
	})
}

func TestACancelOrARevocationIsNoFailure(t *testing.T) {
	atADesk(t, func(d *desk) {
		first, second := baton.DeliveryID{1}, baton.DeliveryID{2}
		d.receive(first)
		d.receive(second)
		synctest.Wait()
		if d.settle(baton.Status{Delivery: second, Standing: baton.Cancelled}); d.stored(2).State != cancelled {
			d.Errorf("the queued row is %s", d.stored(2).State)
		}
		d.record = baton.Status{Delivery: first, MyStanding: baton.Revoked}
		d.steps <- func(*progress.Tracker) error { return baton.ErrNotFound }
		if row := d.stored(1); row.State != revoked || row.Problem != nil {
			d.Errorf("the running row is %+v", row.transferView)
		}
	})
}

func TestARunningRowLearnsItsTitleAndWhetherItsFolderAnswers(t *testing.T) {
	atADesk(t, func(d *desk) {
		d.receive(baton.DeliveryID{1})
		soon := func() transferView {
			time.Sleep(2 * lookTimeout)
			d.mu.Lock()
			defer d.mu.Unlock()
			return d.list[0].transferView
		}
		back := make(chan bool)
		lookInto(string(d.stored(1).Job.Path), func() bool { return <-back })
		if !soon().Silent {
			d.Error("the row does not say that its folder hangs")
		}
		close(back)
		d.retitle(func(baton.DeliveryID) string { return "Reel 1" })
		if row := soon(); row.Silent || row.Heading != "Reel 1" {
			d.Errorf("once the folder answers and the title is known, the row is %+v", row)
		}
	})
}

func TestAStoppedDownloadOutlastsOneIntoAnotherFolder(t *testing.T) {
	row := func(folder string, s state) *transfer {
		return &transfer{
			transferView: transferView{State: s, Delivery: "d", Leftover: s != done, Outcome: &outcome{}},
			Job:          job{Path: []byte(folder), Receive: &receiveJob{}},
		}
	}
	elsewhere, beside, finished := row("/a", stopped), row("/b", stopped), row("/b", done)
	ts := &transfers{list: []*transfer{elsewhere, beside, finished}}
	ts.absorb(finished)
	ts.follow(elsewhere, &baton.Status{Mine: baton.Complete})
	if elsewhere.State != stopped || beside.State != replaced {
		t.Errorf("the row of another folder is %s, and that of the same is %s", elsewhere.State, beside.State)
	}
}

func TestTheFormTakesOnePatternALine(t *testing.T) {
	folder := t.TempDir()
	for pattern, fits := range map[string]bool{"*.dpx, *.tmp": false, "*.dpx,*.tmp": false, "*.dpx": true, "*.{dpx,tmp}": true, "Reel 1[,] old": true, `a\,b`: true} {
		j, err := contents{Places: []place{{Text: " " + folder + " "}}, Exclude: []string{pattern}}.job()
		if (err == nil) != fits || fits && string(j.Path) != folder {
			t.Errorf("%s: the path is %q, and the error %v", pattern, j.Path, err)
		}
	}
}
