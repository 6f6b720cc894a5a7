package web

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"regexp"
	"strings"
	"time"

	"baton"
	"baton/internal/core/fault"
	"baton/internal/core/printable"
	"baton/internal/home/label"
)

// contents are the fields that decide which files are sent.
type contents struct {
	Places   []place        `json:"places"`
	Name     string         `json:"name"`
	Exclude  []string       `json:"exclude,omitempty"`
	Symlinks baton.Symlinks `json:"symlinks"`
	Portable bool           `json:"portable,omitempty"`
	// Earlier is the delivery of which this is the next version. The form then has no terms, and needs no recipients.
	Earlier string      `json:"earlier,omitempty"`
	Drop    uninherited `json:"drop,omitzero"`
}

// quotedInPattern matches the parts of a pattern in which a comma can't be meant as a separator.
var quotedInPattern = regexp.MustCompile(`\\.|\[[^]]*\]|\{[^}]*\}`)

func (c contents) job() (job, error) {
	var paths [][]byte
	for _, p := range c.Places {
		path, err := p.path()
		if err != nil {
			return job{}, err
		}
		if _, err := os.Stat(path); err != nil {
			return job{}, fault.Local.Wrap(err)
		}
		paths = append(paths, []byte(path))
	}
	if len(paths) == 0 {
		return job{}, errNoPlace
	}
	for _, pattern := range c.Exclude {
		if strings.Contains(quotedInPattern.ReplaceAllString(pattern, ""), ",") {
			return job{}, fault.WithHint(fault.Usage.Errorf("the line \"%s\" under Leave out has a comma", printable.Text(pattern)),
				"Put each pattern on a line of its own. For a comma in a name, write [,]")
		}
	}
	return job{Path: paths[0], Send: &sendJob{More: paths[1:], Name: c.Name, Exclude: c.Exclude, Symlinks: c.Symlinks, Portable: c.Portable, Earlier: c.Earlier, Drop: c.Drop}}, nil
}

type tally struct {
	Files    int      `json:"files"`
	Bytes    int64    `json:"bytes"`
	Warnings []string `json:"warnings,omitempty"`
	// To are the recipients that a new version inherits. If Unconfirmed is set, the user must confirm them.
	To          []baton.Recipient `json:"to,omitempty"`
	Unconfirmed *problem          `json:"unconfirmed,omitempty"`
}

// preview counts the files that would be sent.
func (s *server) preview(ctx context.Context, c contents) (tally, error) {
	if len(c.Places) > 1 {
		c.Name = cmp.Or(c.Name, "delivery") // the user may not have typed a name yet
	}
	j, err := c.job()
	if err != nil {
		return tally{}, err
	}
	var warnings []string
	ctx, stop := baton.Observe(ctx, baton.Observer{Warning: func(message string) { warnings = append(warnings, inPageWords(message)) }})
	planned, err := s.client().Rehearse(ctx, j.sendOptions())
	stop()
	if err != nil {
		if p := problemOf(err); p.Remedy == confirmRecipients {
			return tally{To: planned.To, Unconfirmed: p}, nil
		}
		return tally{}, err
	}
	all := newTree(planned.Files).spans[0]
	return tally{Files: all.Files, Bytes: all.Bytes, Warnings: warnings[:min(len(warnings), maxWarnings)], To: planned.To}, nil
}

// seconds are a period as the page counts it.
type seconds float64

func (s seconds) duration() time.Duration { return time.Duration(float64(s) * float64(time.Second)) }

type terms struct {
	Expires seconds `json:"expires"`
	Keep    seconds `json:"keep"`
}

func (s *sendJob) terms() terms {
	return terms{seconds(s.Expires.Seconds()), seconds(s.Keep.Seconds())}
}

type sendForm struct {
	form
	contents
	plan
	Was     *plan  `json:"was,omitempty"`     // the plan that the form of an earlier send showed when it was opened
	Discard bool   `json:"discard,omitempty"` // the user agrees to cancel that send's delivery, if it can't go on
	Title   string `json:"title"`
	Note    string `json:"note"`
	Copies  int    `json:"copies"`
	Again   bool   `json:"again"`

	ChangesOnly bool `json:"changes_only,omitempty"`
}

// send queues a send, unless the form has a mistake that can be found at once.
func (s *server) send(ctx context.Context, f sendForm) (transferView, error) {
	j, err := f.job()
	if err != nil {
		return transferView{}, err
	}
	if j.Limit, err = parseLimit(f.Limit); err != nil {
		return transferView{}, err
	}
	send := j.Send
	send.Title, send.Note, send.Holders, send.Copies, send.Again = f.Title, f.Note, f.Holders, f.Copies, f.Again
	send.Expires, send.Keep = f.Expires.duration(), f.Keep.duration()
	send.LinkTerms = f.LinkTerms
	contacts, err := s.client().Contacts()
	if send.ChangesOnly = f.ChangesOnly; f.Earlier == "" || len(f.To.namings()) > 0 {
		err = cmp.Or(err, f.To.fix(send, s.client()))
	}
	if err = cmp.Or(err, j.sendOptions().Check()); err != nil {
		return transferView{}, err
	}
	send.noteContacts(contacts)
	names := send.names(contacts)
	row := transferView{
		Sending: true, Heading: j.label().Heading(), Place: j.place(),
		To: names[:min(len(names), shownNames)], Named: len(names), Links: len(send.ToLinks), Holders: send.Holders, Earlier: f.Earlier,
	}
	if f.Replaces != 0 {
		return s.resend(ctx, f, j, row)
	}
	return s.transfers.add(j, row, 0)
}

// place names the sources of a send.
func (j job) place() string {
	text := placeOf(string(j.Path)).Text
	if len(j.Send.More) > 0 {
		text += fmt.Sprintf(" and %d more", len(j.Send.More))
	}
	return text
}

// shownNames is how many recipients a transfer's row names.
const shownNames = 5

func (j job) label() baton.Label {
	return baton.Label(label.New(cmp.Or(j.Send.Name, string(j.Path)), j.Send.Title, j.Send.Note))
}

// sendForm returns the form of j with the plan that its delivery has, and the contacts as they are now.
func (j job) sendForm(was plan, contacts map[string]baton.ID) sendForm {
	s := j.Send
	f := sendForm{
		contents: contents{Name: s.Name, Exclude: s.Exclude, Symlinks: s.Symlinks, Portable: s.Portable},
		plan:     plan{was.terms, s.current(was.To, contacts), was.Holders, was.LinkTerms}, Was: &was, Title: s.Title, Note: s.Note, Copies: s.Copies, Again: s.Again,
	}
	for _, path := range j.paths() {
		f.Places = append(f.Places, placeOf(path))
	}
	return f
}
