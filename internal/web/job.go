package web

import (
	"cmp"
	"context"
	"errors"
	"time"

	"baton"
)

// A job is the arguments of a send or a receive. Running it again resumes it.
type job struct {
	Path    []byte      `json:"path"` // the first source, or the folder that gets the package
	Limit   int64       `json:"limit"`
	Send    *sendJob    `json:"send,omitempty"`
	Receive *receiveJob `json:"receive,omitempty"`

	begun  string // the delivery of an earlier run, if any
	former string // the delivery of the row that this job has taken over, if any
	warn   func(message string)
}

type sendJob struct {
	More      [][]byte       `json:"more,omitempty"` // further sources
	Name      string         `json:"name,omitempty"`
	Exclude   []string       `json:"exclude,omitempty"`
	Symlinks  baton.Symlinks `json:"links,omitempty"`
	Portable  bool           `json:"portable,omitempty"`
	OpenFiles bool           `json:"open_files,omitempty"`
	Urgent    bool           `json:"urgent,omitempty"`
	Title     string         `json:"title"`
	Note      string         `json:"note"`

	To        []baton.ID `json:"to"`
	Teams     []team     `json:"teams,omitempty"`
	ToLinks   []string   `json:"to_links,omitempty"` // their names: a link itself is never stored
	LinkTerms linkTerms  `json:"link_terms,omitzero"`
	// Request is an upload link that this home already owns, so that nobody else can use it.
	Request string `json:"request,omitempty"`
	// Earlier is the delivery of which this send is the next version.
	Earlier     string `json:"earlier,omitempty"`
	ChangesOnly bool   `json:"changes_only,omitempty"`
	// Approved stands for the new paths that the user has seen and agreed to: see [approvalOf].
	Approved string `json:"approved,omitempty"`
	// Drop is for a new version that an earlier release has stored. That has no Copies, and inherits its terms.
	Drop uninherited `json:"drop,omitzero"`
	// Called has the recipients' contact names, with the ids that they had when the form was submitted.
	Called map[string]baton.ID `json:"called,omitzero"`
	// Unnamed has the ids of the recipients whose contact names an earlier version of baton did not save.
	Unnamed []string `json:"unnamed,omitempty"`

	Holders baton.Holders `json:"holders,omitzero"`
	Copies  int           `json:"copies"`
	Expires time.Duration `json:"expires"`
	Keep    time.Duration `json:"keep"`
	Again   bool          `json:"again,omitempty"`
	// Second allows the send although a delivery of the same files exists with other terms. Unlike Again, it does not
	// override a revocation.
	Second bool `json:"second,omitempty"`
	// Despite are the revoked recipients whom a refusal has named, and to whom the user sends after all.
	Despite houses `json:"despite,omitzero"`
	// Amended is the delivery that the user has changed through the form since this request was made.
	Amended string `json:"amended,omitempty"`
	// AmendedBefore says that the user had also changed a delivery whose place Amended has taken.
	AmendedBefore bool `json:"amended_before,omitempty"`
	// Added are the recipients that the user has added through the form since this request was made.
	Added houses `json:"added,omitzero"`
	// Forgone are the recipients that the user had added to the request whose row this one has taken over.
	Forgone houses `json:"forgone,omitzero"`
}

// uninherited says what a new version is not to take over from the earlier one.
type uninherited struct {
	Title   bool `json:"title,omitempty"`
	Note    bool `json:"note,omitempty"`
	Exclude bool `json:"exclude,omitempty"`
}

type receiveJob struct {
	Delivery baton.DeliveryID `json:"delivery"`
	Entries  []int            `json:"entries"`          // none means all
	Signed   bool             `json:"signed,omitempty"` // the user had signed before the job began, so a receipt does not end it
	Later    bool             `json:"later,omitempty"`  // the delivery is a later version
	Update   bool             `json:"update,omitempty"` // the user has asked to turn an earlier version into this one
	Urgent   bool             `json:"urgent,omitempty"`
	// Earlier are the versions before it.
	Earlier []baton.DeliveryID `json:"earlier,omitempty"`

	consent consent
}

// An outcome is what a finished job has done.
type outcome struct {
	Bytes      int64    `json:"bytes"`
	Path       string   `json:"path,omitempty"`      // of what was received
	OldFiles   string   `json:"old_files,omitempty"` // see [baton.Receipt]
	Partial    bool     `json:"partial,omitempty"`
	LeftOut    []string `json:"left_out,omitempty"`    // the first few files and folders that a partial receive left out
	Lacks      int      `json:"lacks,omitempty"`       // how many it left out in all
	LacksFiles int      `json:"lacks_files,omitempty"` // how many files those are, or hold
	Repeated   bool     `json:"repeated,omitempty"`    // an earlier send had already handed the delivery off
	Healed     bool     `json:"healed,omitempty"`      // and this one has made up copies that were missing
	Safe       bool     `json:"safe,omitempty"`        // see [baton.Handoff] for this field and the next two
	Delivered  bool     `json:"delivered,omitempty"`
	Copies     int      `json:"copies,omitempty"`
	SentBytes  int64    `json:"sent_bytes,omitempty"`
	Changes    *changes `json:"changes,omitempty"`
	// ChangesOnly says that the relays hold only what has changed since the earlier version.
	ChangesOnly bool `json:"changes_only,omitempty"`
}

func (j job) run(ctx context.Context, client *baton.Client) (outcome, error) {
	if j.Send != nil {
		sent, err := j.send(ctx, client)
		return outcome{Bytes: sent.Bytes, SentBytes: sent.SentBytes, Repeated: sent.Repeated, Healed: sent.Healed, Safe: sent.Safe, Delivered: sent.Delivered, Copies: sent.Copies, ChangesOnly: sent.ChangesOnly}, err
	}
	r := j.Receive
	got, err := client.Receive(ctx, r.Delivery.String(), baton.ReceiveOptions{
		Out: string(j.Path), Entries: r.Entries, Limit: j.Limit,
		Replace: r.consent.replace, AddBeside: r.consent.addBeside, Overwrite: r.Update || r.consent.back, NotBack: !r.consent.back,
	})
	result := outcome{Bytes: got.Bytes, Path: placeOf(got.Path).Text, Partial: !got.Complete, Changes: changesOf(got)}
	if got.OldFiles != "" {
		result.OldFiles = placeOf(got.OldFiles).Text
	}
	return result, err
}

func (j job) send(ctx context.Context, client *baton.Client) (baton.Handoff, error) {
	if err := j.Send.checkContacts(client); err != nil {
		return baton.Handoff{}, err
	}
	o := j.sendOptions()
	sent, err := client.Send(ctx, o)
	// Earlier versions of baton stored the edited request, so try again with the delivery's first one.
	if first, differs := errors.AsType[*baton.DiffersError](err); differs && first.Delivery.String() == cmp.Or(j.begun, j.former) {
		o.Title, o.Note, o.Copies, o.Holders, o.Expires, o.Keep = first.Title, first.Note, first.Copies, first.Holders, first.Expires, &first.Keep
		sent, err = client.Send(ctx, o)
	}
	if j.Send.Second && errors.Is(err, baton.ErrDiffers) && !errors.As(err, new(*baton.RevokedError)) {
		o.Again = true
		sent, err = client.Send(ctx, o)
	}
	if refusal, is := errors.AsType[*baton.RevokedError](err); is && refusal.Delivery.String() == j.begun {
		return sent, cannotGoOn{err}
	} else if err != nil {
		return sent, err
	}
	return sent, cmp.Or(j.carryOver(ctx, client, sent.Delivery), j.nameForgone(ctx, client, sent.Delivery))
}

// cannotGoOn is the error of a send that would need a new delivery, while its request names a recipient who is
// revoked from the present delivery.
type cannotGoOn struct{ error }

func (e cannotGoOn) Unwrap() error { return e.error }

func (j job) urgent() bool {
	return j.Send != nil && j.Send.Urgent || j.Receive != nil && j.Receive.Urgent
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

func (j job) sendOptions() baton.SendOptions {
	s := j.Send
	o := baton.SendOptions{
		Paths: j.paths(), Name: s.Name, Exclude: s.Exclude, Symlinks: s.Symlinks, Portable: s.Portable, OpenFiles: s.OpenFiles, Title: s.Title, Note: s.Note, To: s.LinkTerms.on(s.houses()),
		Holders: s.Holders, Copies: s.Copies, Expires: s.Expires, Keep: &s.Keep, Again: s.Again, Limit: j.Limit, Resume: j.begun, Later: s.Added.who(), ChangesOnly: s.ChangesOnly,
		NoTitle: s.Drop.Title, NoNote: s.Drop.Note, NoExclude: s.Drop.Exclude, Despite: s.Despite.who(), Urgent: s.Urgent,
	}
	switch o.Request, o.Replaces = s.Request, s.Earlier; {
	case o.Replaces != "" && s.Copies > 0: // an empty field of the form means none
		o.NoTitle, o.NoNote, o.NoExclude, o.NeverExpires, o.LinksNeverExpire, o.NoLinkPassphrase = true, true, true, true, true, true
		o.ApproveNewPaths = func(paths []string) bool { return approvalOf(paths) == s.Approved }
	case o.Request+o.Replaces != "":
		o.Keep = nil
	}
	return o
}
