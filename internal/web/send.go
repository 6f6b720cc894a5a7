package web

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"regexp"
	"slices"
	"strings"
	"time"

	"baton"
	"baton/internal/core/fault"
	"baton/internal/core/printable"
	"baton/internal/files/objectstore"
	"baton/internal/home/label"
)

// contents are the fields that decide which files are sent.
type contents struct {
	Places    []place        `json:"places"`
	Name      string         `json:"name"`
	Exclude   []string       `json:"exclude,omitempty"`
	Symlinks  baton.Symlinks `json:"symlinks"`
	Portable  bool           `json:"portable,omitempty"`
	OpenFiles bool           `json:"open_files,omitempty"`
	Earlier   string         `json:"earlier,omitempty"` // the delivery of which this is the next version
	Again     bool           `json:"again"`
}

// quotedInPattern matches the parts of a pattern in which a comma can't be meant as a separator.
var quotedInPattern = regexp.MustCompile(`\\.|\[[^]]*\]|\{[^}]*\}`)

func (c contents) job() (job, error) {
	var paths [][]byte
	for _, p := range c.Places {
		path, err := p.pathOrAddress()
		if err != nil {
			return job{}, err
		}
		if objectstore.IsAddress(path) {
			path = p.typed() // a slash at its end says that no object of that name is meant
		} else if _, err := os.Stat(path); err != nil {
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
	return job{Path: paths[0], Send: &sendJob{More: paths[1:], Name: c.Name, Exclude: c.Exclude, Symlinks: c.Symlinks, Portable: c.Portable, OpenFiles: c.OpenFiles, Earlier: c.Earlier, Again: c.Again}}, nil
}

type tally struct {
	Files    int      `json:"files"`
	Bytes    int64    `json:"bytes"`
	Warnings []string `json:"warnings,omitempty"`
	// NewPaths are those of a new version that need the user's consent, which Approval stands for.
	NewPaths []string `json:"new_paths,omitempty"`
	Approval string   `json:"approval,omitempty"`
}

// preview counts the files that would be sent.
func (s *server) preview(ctx context.Context, c contents) (t tally, _ error) {
	if len(c.Places) > 1 {
		c.Name = cmp.Or(c.Name, "delivery") // the user may not have typed a name yet
	}
	j, err := c.job()
	if err != nil {
		return t, err
	}
	if c.Earlier != "" { // the form has its own recipients and terms, and these keep the rehearsal from inheriting any
		j.Send.To, j.Send.Copies = []baton.ID{s.client().Identity().ID}, 1
	}
	o := j.sendOptions()
	o.ApproveNewPaths = func(paths []string) bool {
		for _, path := range paths {
			t.NewPaths = append(t.NewPaths, printable.Text(path))
		}
		t.Approval = approvalOf(paths)
		return true
	}
	var warnings []string
	watched, stop := baton.Observe(ctx, baton.Observer{Warning: func(message string) { warnings = append(warnings, inPageWords(message)) }})
	planned, err := s.client().Rehearse(watched, o)
	stop()
	if err != nil {
		return tally{}, err
	}
	warnings = slices.DeleteFunc(warnings, func(text string) bool { return strings.HasPrefix(text, "the new version is not for ") }) // of the stand-in above
	all := newTree(planned.Files).spans[0]
	t.Files, t.Bytes, t.Warnings = all.Files, all.Bytes, warnings[:min(len(warnings), maxWarnings)]
	return t, nil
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
	Urgent  bool   `json:"urgent,omitempty"`

	ChangesOnly bool   `json:"changes_only,omitempty"`
	Approved    string `json:"approved,omitempty"` // the [tally.Approval] that the user has given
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
	send.Title, send.Note, send.Holders, send.Copies = f.Title, f.Note, f.Holders, cmp.Or(f.Copies, baton.DefaultCopies)
	send.Expires, send.Keep = f.Expires.duration(), f.Keep.duration()
	send.LinkTerms, send.ChangesOnly, send.Approved, send.Urgent = f.LinkTerms, f.ChangesOnly, f.Approved, f.Urgent
	contacts, err := s.client().Contacts()
	if err = cmp.Or(err, f.To.fix(send, s.client()), j.sendOptions().Check()); err == nil && f.ChangesOnly {
		err = s.keepSigners(ctx, send)
	}
	if err != nil {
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
		contents: contents{Name: s.Name, Exclude: s.Exclude, Symlinks: s.Symlinks, Portable: s.Portable, OpenFiles: s.OpenFiles, Earlier: s.Earlier, Again: s.Again},
		plan:     plan{was.terms, s.current(was.To, contacts), was.Holders, was.LinkTerms}, Was: &was, Title: s.Title, Note: s.Note, Copies: s.Copies, ChangesOnly: s.ChangesOnly, Urgent: s.Urgent,
	}
	for _, path := range j.paths() {
		f.Places = append(f.Places, placeOf(path))
	}
	return f
}
