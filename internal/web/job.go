package web

import (
	"cmp"
	"context"
	"time"

	"baton"
)

// A job is the arguments of a send or a receive. Running it again resumes it.
type job struct {
	Path    []byte      `json:"path"` // the first source, or the folder that gets the package
	Limit   int64       `json:"limit"`
	Send    *sendJob    `json:"send,omitempty"`
	Receive *receiveJob `json:"receive,omitempty"`

	begun string // the delivery of an earlier run, if any
}

type sendJob struct {
	More     [][]byte       `json:"more,omitempty"` // further sources
	Name     string         `json:"name,omitempty"`
	Exclude  []string       `json:"exclude,omitempty"`
	Symlinks baton.Symlinks `json:"links,omitempty"`
	Title    string         `json:"title"`
	Note     string         `json:"note"`

	VersionOf string `json:"version_of,omitempty"` // the delivery that it replaces

	To      []baton.ID `json:"to"`
	Teams   []team     `json:"teams,omitempty"`
	ToLinks []string   `json:"to_links,omitempty"` // their names: a link itself is never stored

	LinkExpires    seconds `json:"link_expires,omitempty"`
	LinkLocked     bool    `json:"link_locked,omitempty"`
	linkPassphrase string  // is never stored either

	Holders baton.Holders `json:"holders,omitzero"`
	Copies  int           `json:"copies"`
	Expires time.Duration `json:"expires"`
	Keep    time.Duration `json:"keep"`
	Again   bool          `json:"again,omitempty"`
	Edits   string        `json:"edits,omitempty"` // the delivery of the row that was edited into this one
}

type receiveJob struct {
	Delivery baton.DeliveryID `json:"delivery"`
	Name     string           `json:"name,omitempty"`   // of the package, if that is known
	Entries  []int            `json:"entries"`          // none means all
	Signed   bool             `json:"signed,omitempty"` // before it began, so a receipt does not end it
	Update   bool             `json:"update,omitempty"` // see [baton.ReceiveOptions]

	// What the user has allowed, on being shown what is in the way. After a restart the page asks again.
	replace              []int
	addBeside, overwrite bool
}

// An outcome is what a finished job has done.
type outcome struct {
	Bytes     int64         `json:"bytes"`
	Path      string        `json:"path,omitempty"` // of what was received
	Partial   bool          `json:"partial,omitempty"`
	Missing   baton.Missing `json:"missing,omitzero"`
	Repeated  bool          `json:"repeated,omitempty"` // an earlier send handed it off
	Safe      bool          `json:"safe,omitempty"`     // see [baton.Handoff], as for the next two
	Delivered bool          `json:"delivered,omitempty"`
	Copies    int           `json:"copies,omitempty"`

	Uploaded int64    `json:"uploaded,omitempty"` // for a new version
	Links    int      `json:"links,omitempty"`    // that were issued
	Changes  *changes `json:"changes,omitempty"`
}

func (j job) run(ctx context.Context, client *baton.Client) (outcome, error) {
	if j.Send != nil && j.Send.LinkLocked && j.Send.linkPassphrase == "" {
		return outcome{}, errPassphraseGone
	} else if j.Send != nil {
		sent, err := client.Send(ctx, j.sendOptions())
		done := outcome{Bytes: sent.Bytes, Repeated: sent.Repeated, Safe: sent.Safe, Delivered: sent.Delivered, Copies: sent.Copies, Links: len(sent.Links)}
		if j.Send.VersionOf != "" {
			done.Uploaded = sent.SentBytes
		}
		return done, err
	}
	r := j.Receive
	got, err := client.Receive(ctx, r.Delivery.String(), baton.ReceiveOptions{
		Out: string(j.Path), Entries: r.Entries, Replace: r.replace, AddBeside: r.addBeside, Update: r.Update, Overwrite: r.overwrite, Limit: j.Limit, SharedLimit: true,
	})
	return outcome{Bytes: got.Bytes, Path: placeOf(got.Path).Text, Partial: !got.Complete, Missing: got.Missing, Changes: changesOf(got.Changes)}, err
}

func (j job) paths() []string {
	paths := []string{string(j.Path)}
	if j.Send != nil {
		for _, path := range j.Send.More {
			paths = append(paths, string(path))
		}
	}
	return paths
}

func (s *sendJob) houses() houses {
	return houses{textOf(s.To), s.Teams, s.ToLinks, s.LinkExpires, s.linkPassphrase, s.LinkLocked}
}

func (j job) sendOptions() baton.SendOptions {
	s := j.Send
	return baton.SendOptions{
		Paths: j.paths(), Name: s.Name, Exclude: s.Exclude, Symlinks: s.Symlinks, Title: s.Title, Note: s.Note, To: s.houses().who(), Replaces: s.VersionOf,
		Holders: s.Holders, Copies: s.Copies, Expires: cmp.Or(s.Expires, baton.Never), Keep: &s.Keep, Again: s.Again, Limit: j.Limit, SharedLimit: true, Resume: j.begun, Edits: s.Edits,
	}
}
