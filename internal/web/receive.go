package web

import (
	"cmp"
	"context"

	"baton"
	"baton/internal/core/fault"
)

// A destination has the fields of every receive.
type destination struct {
	form
	Place place `json:"place"`
}

func (d destination) job() (job, error) {
	limit, badLimit := parseLimit(d.Limit)
	path, err := d.Place.pathOrAddress()
	return job{Path: []byte(path), Limit: limit, Receive: &receiveJob{}}, cmp.Or(badLimit, err)
}

type receiveForm struct {
	destination
	Delivery baton.DeliveryID `json:"delivery"`
	Runs     [][2]int         `json:"runs"`   // the ranges of the chosen entries; nil means all
	Update   bool             `json:"update"` // an earlier version in that folder is to be turned into this one
}

// receive queues a receive. A receive that replaces an earlier one gets the same files.
func (s *server) receive(ctx context.Context, f receiveForm) (transferView, error) {
	j, err := f.job()
	if err != nil {
		return transferView{}, err
	}
	if j.Receive.Delivery = f.Delivery; f.Replaces != 0 {
		earlier, err := s.transfers.job(f.Replaces)
		if err != nil || earlier.Receive == nil {
			return transferView{}, errGone
		}
		j.Receive.Delivery, j.Receive.Entries = earlier.Receive.Delivery, earlier.Receive.Entries
	}
	j.Receive.Update = f.Update
	if f.Runs != nil {
		t, err := s.fileList(ctx, f.Delivery)
		if err != nil {
			return transferView{}, err
		}
		if j.Receive.Entries = t.within(f.Runs); len(j.Receive.Entries) == 0 {
			return transferView{}, fault.Usage.Errorf("no file is chosen")
		}
	}
	return s.queueReceive(ctx, j, f.Replaces)
}

func (s *server) fileList(ctx context.Context, id baton.DeliveryID) (*tree, error) {
	return query(ctx, func(ctx context.Context) (*tree, error) { return s.lists.get(ctx, s.client(), id) })
}

// untitled is the heading of a receive whose title is not known yet.
func untitled(id baton.DeliveryID) string { return "Delivery " + id.Short() }

func (s *server) queueReceive(ctx context.Context, j job, replaces int) (transferView, error) {
	id := j.Receive.Delivery
	status, err := query(ctx, func(ctx context.Context) (baton.Status, error) { return s.client().Status(ctx, id.String()) })
	if err != nil {
		return transferView{}, err
	}
	j.Receive.Signed, j.Receive.Later = status.Mine == baton.Complete, status.Replaces != baton.DeliveryID{}
	j.Receive.Urgent = status.Urgent
	for _, other := range status.Versions {
		if other.Version < status.Version {
			j.Receive.Earlier = append(j.Receive.Earlier, other.Delivery)
		}
	}
	j.Receive.Update = j.Receive.Update && j.Receive.Later // a first version would replace any file
	if j.Receive.Update {
		if err := s.checkUpdatable(ctx, j, status); err != nil {
			return transferView{}, err
		}
	}
	if s.client().Label(id) == (baton.Label{}) {
		_, _ = s.fileList(ctx, id) // only for the title; the receive itself reports any error
	}
	if ctx.Err() != nil { // the user has closed the dialog
		return transferView{}, context.Cause(ctx)
	}
	heading := cmp.Or(s.client().Label(id).Heading(), untitled(id))
	return s.transfers.add(j, transferView{Heading: heading, Place: placeOf(string(j.Path)).Text, Delivery: id.String(), Version: status.Version}, replaces)
}
