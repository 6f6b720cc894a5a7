package web

import (
	"cmp"
	"context"
	"errors"
	"os"
	"time"

	"baton"
	"baton/internal/cli/units"
	"baton/internal/core/fault"
	"baton/internal/mech/label"
)

// A job is the arguments of a send or a receive. Running it again resumes it.
type job struct {
	Path    []byte      `json:"path"` // the source, or the folder that gets the package
	Limit   int64       `json:"limit"`
	Send    *sendJob    `json:"send,omitempty"`
	Receive *receiveJob `json:"receive,omitempty"`

	begun string // the delivery of an earlier run, if any
}

type sendJob struct {
	Title   string         `json:"title"`
	Note    string         `json:"note"`
	To      []baton.ID     `json:"to"`
	Copies  int            `json:"copies"`
	Expires time.Duration  `json:"expires"`
	Keep    time.Duration  `json:"keep"`
	Links   baton.Symlinks `json:"links,omitempty"`
	Again   bool           `json:"again,omitempty"`
}

type receiveJob struct {
	Delivery  baton.DeliveryID `json:"delivery"`
	Entries   []int            `json:"entries"` // none means all
	Overwrite bool             `json:"overwrite"`
}

// An outcome is what a finished job has done.
type outcome struct {
	Bytes    int64  `json:"bytes"`
	Path     string `json:"path,omitempty"` // of what was received
	Partial  bool   `json:"partial,omitempty"`
	Repeated bool   `json:"repeated,omitempty"` // an earlier send handed it off
}

func (j job) run(ctx context.Context, client *baton.Client) (outcome, error) {
	if j.Send != nil {
		sent, err := client.Send(ctx, j.sendOptions())
		if errors.Is(err, baton.ErrSymlinks) {
			err = fault.WithHint(err, "make a new delivery, and choose there what becomes of links out of the folder")
		}
		return outcome{Bytes: sent.Bytes, Repeated: sent.Repeated}, err
	}
	r := j.Receive
	got, err := client.Receive(ctx, r.Delivery.String(), baton.ReceiveOptions{Out: string(j.Path), Entries: r.Entries, Overwrite: r.Overwrite, Limit: j.Limit})
	return outcome{Bytes: got.Bytes, Path: placeOf(got.Path).Text, Partial: !got.Complete}, err
}

func (j job) sendOptions() baton.SendOptions {
	s := j.Send
	options := baton.SendOptions{
		Paths: []string{string(j.Path)}, Title: s.Title, Note: s.Note, Copies: s.Copies, Expires: s.Expires, Keep: &s.Keep,
		Symlinks: s.Links, Again: s.Again, Limit: j.Limit, Resume: j.begun,
	}
	for _, id := range s.To {
		options.To.People = append(options.To.People, id.String())
	}
	return options
}

// A form has the fields that sending and receiving share.
type form struct {
	Place place  `json:"place"`
	Limit string `json:"limit"`
}

func (f form) job() (job, error) {
	var limit units.Rate
	if err := limit.Set(cmp.Or(f.Limit, "0")); err != nil {
		return job{}, fault.Usage.Errorf("the speed limit: %w", err)
	}
	path, err := f.Place.path()
	return job{Path: []byte(path), Limit: int64(limit)}, err
}

type sendForm struct {
	form
	To      []string       `json:"to"`
	Title   string         `json:"title"`
	Note    string         `json:"note"`
	Copies  int            `json:"copies"`
	Expires string         `json:"expires"`
	Keep    string         `json:"keep"`
	Links   baton.Symlinks `json:"links"`
	Again   bool           `json:"again"`
}

// send queues a send, unless the form has a fault that shows at once.
func (s *server) send(f sendForm) (transferView, error) {
	j, err := f.job()
	if err != nil {
		return transferView{}, err
	}
	var expires, keep units.Duration
	_, missing := os.Stat(string(j.Path))
	to, unknown := s.client.People(f.To...)
	if unknown == nil && len(to) == 0 {
		unknown = fault.Usage.Errorf("no recipients are named")
	}
	terms := fault.Usage.Wrap(cmp.Or(expires.Set(f.Expires), keep.Set(f.Keep)))
	j.Send = &sendJob{f.Title, f.Note, to, f.Copies, time.Duration(expires), time.Duration(keep), f.Links, f.Again}
	if err := cmp.Or(fault.Local.Wrap(missing), unknown, j.sendOptions().Check(), terms); err != nil {
		return transferView{}, err
	}
	return s.transfers.add(j, label.New(string(j.Path), f.Title, "").Heading())
}

type receiveForm struct {
	form
	receiveJob
}

func (s *server) receive(f receiveForm) (transferView, error) {
	j, err := f.job()
	if err != nil {
		return transferView{}, err
	}
	j.Receive = &f.receiveJob
	return s.transfers.add(j, cmp.Or(s.client.Label(f.Delivery).Heading(), "Delivery "+f.Delivery.Short()))
}
