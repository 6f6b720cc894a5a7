package web

import (
	"context"
	"errors"
	"fmt"
	"os"
	"strings"
	"testing"
	"testing/synctest"

	"baton/internal/core/fault"
	"baton/internal/core/identity"
)

func TestTransfersTakeTurnsAndOutliveTheProgram(t *testing.T) {
	h := &seat{dir: t.TempDir()}
	synctest.Test(t, func(t *testing.T) {
		must := func(err error) {
			t.Helper()
			if err != nil {
				t.Fatal(err)
			}
		}
		ts, err := openTransfers(h)
		must(err)
		want := func(states string) {
			t.Helper()
			synctest.Wait()
			var got []string
			for _, transfer := range ts.list {
				got = append(got, string(transfer.State))
			}
			if strings.Join(got, " ") != states {
				t.Fatalf("got %v, want %s", got, states)
			}
		}
		ends := []chan error{make(chan error), make(chan error), make(chan error), make(chan error), make(chan error)}
		ts.slots, ts.work = 2, func(ctx context.Context, j job) (outcome, error) {
			select {
			case err := <-ends[j.Send.Copies]:
				return outcome{}, err
			case <-ctx.Done():
				return outcome{}, ctx.Err()
			}
		}
		add := func(i int) {
			_, err := ts.add(job{Path: fmt.Append(nil, "/\xff", i), Send: &sendJob{Copies: i}}, transferView{Sending: true}, 0)
			must(err)
		}
		ctx, stop := context.WithCancel(t.Context())
		go ts.run(ctx)
		for _, i := range []int{0, 1, 2, 3, 4, 4, 0} {
			add(i)
		}
		want("running running queued queued queued")
		if ts.steer(1, "remove", "") == nil {
			t.Error("a running transfer was removed")
		}
		ends[0] <- nil
		want("done running running queued queued")
		must(ts.steer(2, "stop", ""))
		want("done stopped running running queued")
		add(1)
		want("done queued running running queued")
		ends[2] <- errors.New("the disk is full")
		want("done running failed running queued")
		stop()
		want("done stopped failed stopped queued")
		ts.close()

		ts, err = openTransfers(h)
		must(err)
		want("done stopped failed stopped stopped")
		add(4)
		want("done stopped failed stopped queued")
		ts.close()

		must(os.WriteFile(ts.file.path, []byte("[null]"), 0o600))
		if _, err := openTransfers(h); !fault.Local.Has(err) {
			t.Errorf("a damaged list gave %v", err)
		}
	})
}

func TestStopOutranksANewLimitThatIsUnderWay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ts, err := openTransfers(&seat{dir: t.TempDir()})
		if err != nil {
			t.Fatal(err)
		}
		defer ts.close()
		ended := make(chan struct{})
		ts.work = func(ctx context.Context, _ job) (outcome, error) {
			<-ctx.Done()
			<-ended
			return outcome{}, ctx.Err()
		}
		go ts.run(t.Context())
		_, err = ts.add(job{Send: &sendJob{}}, transferView{Sending: true}, 0)
		synctest.Wait()
		err = errors.Join(err, ts.setLimit(1, 5), ts.steer(1, "stop", ""))
		close(ended)
		if synctest.Wait(); err != nil || ts.list[0].State != stopped {
			t.Errorf("it is %s, and the error is %v", ts.list[0].State, err)
		}
	})
}

func TestARowThatKeptNoNamesAsksIfAContactHasANewKey(t *testing.T) {
	client := newHome(t)
	user := &seat{dir: client.Identity().Home, user: client}
	old, next, pasted := identity.NewKey().ID(), identity.NewKey().ID(), identity.NewKey().ID()
	ts, err := openTransfers(user)
	if err != nil {
		t.Fatal(err)
	}
	ts.close()
	rows := fmt.Sprintf(`[
		{"number": 1, "sending": true, "state": "stopped", "to": ["bob"], "job": {"send": {"to": ["%[1]s"]}}},
		{"number": 2, "sending": true, "state": "stopped", "to": ["Lab"], "job": {"send": {"teams": [{"name": "Lab", "members": ["%[1]s"]}]}}},
		{"number": 3, "sending": true, "state": "stopped", "to": ["%[3]s…"], "job": {"send": {"to": ["%[2]s"]}}}]`, old, pasted, pasted.Short())
	_, err = client.AddContact("bob", old.String())
	if err := errors.Join(err, os.WriteFile(ts.file.path, []byte(rows), 0o600)); err != nil {
		t.Fatal(err)
	}
	want := func(asks ...bool) {
		t.Helper()
		ts, err := openTransfers(user)
		if err != nil {
			t.Fatal(err)
		}
		defer ts.close()
		for i, row := range ts.list {
			if err := row.Job.Send.checkContacts(client); (err != nil) != asks[i] {
				t.Errorf("row %d gives %v", row.Number, err)
			}
		}
		if err := ts.save(); err != nil {
			t.Fatal(err)
		}
	}
	want(false, false, false)
	_, removing := client.RemoveContact("bob")
	if _, err := client.AddContact("bob", next.String()); err != nil || removing != nil {
		t.Fatal(err, removing)
	}
	want(true, true, false)
}
