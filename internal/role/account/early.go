package account

import (
	"context"
	"reflect"

	"baton/internal/core/delivery"
	"baton/internal/core/record"
	"baton/internal/remote/quorum"
	"baton/internal/role/recipient"
)

// FindEarly runs [Account.Find] and then receive, but starts receive as soon as the first record node answers. A
// quorum often takes most of a second longer. If the quorum disagrees, receive is cancelled before it has written
// or signed anything, and is called again.
func (a *Account) FindEarly(ctx context.Context, text string, receive func(context.Context, delivery.ID) error) error {
	var found *record.Record
	var err error
	seen, done := make(chan quorum.SingleNodeRead, 1), make(chan struct{})
	go func() {
		defer close(done)
		found, err = a.find(ctx, text, seen)
	}()
	select {
	case <-done:
	case singleRead := <-seen:
		early, cancel := context.WithCancel(ctx)
		defer cancel()
		confirmed, stands := make(chan struct{}), make(chan bool, 1)
		ahead := &recipient.SingleNodeRead{SingleNodeRead: singleRead, Confirmed: confirmed}
		go func() {
			<-done
			same := err == nil && a.confirms(found, singleRead)
			if stands <- same; same {
				ahead.Whole = found
				close(confirmed)
			} else {
				cancel()
			}
		}()
		a.ahead.singleRead = ahead
		ended := receive(early, singleRead.Record.ID)
		if a.ahead.singleRead = nil; <-stands {
			a.ahead.keep(nil, 0) // it is stale by now
			return ended
		}
	}
	if err != nil {
		return err
	}
	a.ahead.keep(found, 0) // the first call may have taken it
	return receive(ctx, found.ID)
}

// confirms reports whether a single node's read had all that a receive takes from the record.
func (a *Account) confirms(found *record.Record, singleRead quorum.SingleNodeRead) bool {
	type basis struct {
		record record.Record
		me     record.Recipient
	}
	of := func(r *record.Record) basis {
		me, _ := r.Recipient(a.Home.Key.ID())
		return basis{record.Record{ID: r.ID, State: r.State, Seal: r.Seal, Certificate: r.Certificate, Expires: r.Expires, Release: r.Release, Lineage: record.Lineage{Version: r.Version}}, me}
	}
	return reflect.DeepEqual(of(found), of(singleRead.Record)) && reflect.DeepEqual(a.Records.Hints(found.ID), singleRead.Hints)
}
