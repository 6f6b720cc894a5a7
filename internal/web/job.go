package web

import (
	"cmp"
	"context"
	"errors"
	"os"
	"time"

	"baton/internal/cli/units"
	"baton/internal/core/delivery"
	"baton/internal/core/fault"
	"baton/internal/core/identity"
	"baton/internal/core/listing"
	"baton/internal/mech/home"
	"baton/internal/mech/label"
	"baton/internal/mech/progress"
	"baton/internal/mech/source"
	"baton/internal/mech/transport"
	"baton/internal/role/account"
	"baton/internal/role/sender"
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
	Title   string        `json:"title"`
	Note    string        `json:"note"`
	To      []identity.ID `json:"to"`
	Copies  int           `json:"copies"`
	Expires time.Duration `json:"expires"`
	Keep    time.Duration `json:"keep"`
	Links   source.Links  `json:"links,omitempty"`
	Again   bool          `json:"again,omitempty"`
}

type receiveJob struct {
	Delivery  delivery.ID `json:"delivery"`
	Entries   []int       `json:"entries"` // none means all
	Overwrite bool        `json:"overwrite"`
}

// An outcome is what a finished job has done.
type outcome struct {
	Bytes    int64  `json:"bytes"`
	Path     string `json:"path,omitempty"` // of what was received
	Partial  bool   `json:"partial,omitempty"`
	Repeated bool   `json:"repeated,omitempty"` // an earlier send handed it off
}

func (j job) run(ctx context.Context, h *home.Home, tracker *progress.Tracker) (outcome, error) {
	user := account.New(h, transport.NewLink(j.Limit, j.Limit), tracker)
	defer user.Close()
	if s := j.Send; s != nil {
		if ended, err := ending(ctx, user, j.begun); err != nil {
			return outcome{}, err
		} else if ended != nil {
			return *ended, nil
		}
		sent, err := user.SendChecked(ctx, sender.Options{
			Path: string(j.Path), Title: s.Title, Note: s.Note, To: s.To, Copies: s.Copies, Expires: s.Expires, Keep: s.Keep,
			Links: s.Links, Again: s.Again,
		})
		if errors.Is(err, source.ErrLinksOut) {
			err = fault.WithHint(err, "make a new delivery, and choose there what becomes of links out of the folder")
		}
		return outcome{Bytes: sent.Bytes, Repeated: sent.Repeated}, err
	}
	options := user.Receiving(j.Receive.Delivery)
	options.Out, options.Entries, options.Overwrite = string(j.Path), j.Receive.Entries, j.Receive.Overwrite
	got, err := user.Receive(ctx, options)
	return outcome{Bytes: got.Bytes, Path: placeOf(got.Path).Text, Partial: !got.Complete}, err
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
	To      []string     `json:"to"`
	Title   string       `json:"title"`
	Note    string       `json:"note"`
	Copies  int          `json:"copies"`
	Expires string       `json:"expires"`
	Keep    string       `json:"keep"`
	Links   source.Links `json:"links"`
	Again   bool         `json:"again"`
}

// send queues a send, unless the form has a fault that shows at once.
func (s *server) send(f sendForm) (transferView, error) {
	j, err := f.job()
	if err != nil {
		return transferView{}, err
	}
	var expires, keep units.Duration
	_, missing := os.Stat(string(j.Path))
	to, unknown := account.Recipients(s.home, f.To)
	if err := cmp.Or(fault.Local.Wrap(missing), unknown, f.Links.Check(), fault.Usage.Wrap(listing.CheckLabels(f.Title, f.Note)),
		fault.Usage.Wrap(expires.Set(f.Expires)), fault.Usage.Wrap(keep.Set(f.Keep))); err != nil {
		return transferView{}, err
	}
	j.Send = &sendJob{f.Title, f.Note, to, f.Copies, time.Duration(expires), time.Duration(keep), f.Links, f.Again}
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
	return s.transfers.add(j, cmp.Or(label.Of(s.home, f.Delivery).Heading(), "Delivery "+f.Delivery.Short()))
}
