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
	path, err := d.Place.path()
	return job{Path: []byte(path), Limit: limit, Receive: &receiveJob{}}, cmp.Or(badLimit, err)
}

type receiveForm struct {
	destination
	Delivery baton.DeliveryID `json:"delivery"`
	Runs     [][2]int         `json:"runs"` // of the chosen entries; nil means all
	Update   bool             `json:"update"`
}

// receive queues a receive. One that replaces another gets the same files.
func (s *server) receive(ctx context.Context, f receiveForm) (transferView, error) {
	j, err := f.job()
	if err != nil {
		return transferView{}, err
	}
	if j.Receive.Delivery, j.Receive.Update = f.Delivery, f.Update; f.Replaces != 0 {
		earlier, err := s.transfers.job(f.Replaces)
		if err != nil || earlier.Receive == nil {
			return transferView{}, errGone
		}
		j.Receive.Delivery, j.Receive.Entries, j.Receive.Update = earlier.Receive.Delivery, earlier.Receive.Entries, earlier.Receive.Update
	}
	return query(ctx, func(ctx context.Context) (transferView, error) {
		if f.Runs != nil {
			t, err := s.lists.get(ctx, s.client(), f.Delivery)
			if err != nil {
				return transferView{}, err
			}
			if j.Receive.Entries = t.within(f.Runs); len(j.Receive.Entries) == 0 {
				return transferView{}, fault.Usage.Errorf("no file is chosen")
			}
		}
		return s.queueReceive(ctx, j, f.Replaces)
	})
}

func (s *server) queueReceive(ctx context.Context, j job, replaces int) (transferView, error) {
	id := j.Receive.Delivery
	status, err := s.client().Status(ctx, id.String())
	if err != nil {
		return transferView{}, err
	}
	j.Receive.Signed = status.Mine == baton.Complete
	if s.client().Label(id) == (baton.Label{}) {
		_, _ = s.lists.get(ctx, s.client(), id) // for the title: the receive itself says what is wrong
	}
	j.Receive.Name = s.client().Label(id).Name
	heading := cmp.Or(s.client().Label(id).Heading(), "Delivery "+id.Short())
	return s.transfers.add(j, transferView{Heading: heading, Place: placeOf(string(j.Path)).Text, Delivery: id.String()}, replaces)
}
