package web

// This file asks the user about what is in the way of a receive, and takes the answer.

import (
	"errors"
	"net/http"

	"baton"
	"baton/internal/core/printable"
)

// The remedies for what is in the way of a receive.
const overwrite, addBeside, update, goBack = "overwrite", "beside", "update", "back"

// updateFirst recommends the remedy that can tell the user's files from the sender's.
const updateFirst = "If that is your copy of an earlier version, choose Update that copy, which asks before it replaces work of your own. Otherwise: "

// A consent is what the user has allowed after reading a row's problem. It is not stored, and only addBeside, which
// replaces nothing, outlasts the run.
type consent struct {
	replace   []baton.Obstacle
	addBeside bool
	back      bool // the folder may go back from a later version
}

// aboutFolder reports whether err concerns what a receive has found in its folder, and if so gives p the next step.
func (p *problem) aboutFolder(err error) bool {
	const otherwise = "move them away and resume, or choose another folder under Edit."
	switch blocking, inTheWay := errors.AsType[*baton.InTheWay](err); {
	case errors.Is(err, baton.ErrLaterVersion):
		p.Hint, p.Remedy = "To keep the later version, remove this row, or choose another folder under Edit.", goBack
	case !inTheWay:
		return false
	case blocking.Blocked:
		p.Hint = "A folder with things in it is never replaced, so " + otherwise
	case len(blocking.Entries) > 0:
		p.Hint, p.Remedy = "Replace them, "+otherwise+" If any other file turns out to differ, you are asked again.", overwrite
		p.Files, p.inTheWay = len(blocking.Entries), blocking.Entries
	default:
		p.Hint, p.Remedy = "Add the package beside those files, which stay as they are, or choose another folder under Edit.", addBeside
	}
	return true
}

// mayUpdate reports whether an update may cure the problem of a receive.
func (t *transfer) mayUpdate() bool {
	r := t.Job.Receive
	return r != nil && r.Later && !r.Update && (t.offers(overwrite) || t.offers(addBeside))
}

// takesConsent reports whether t's problem offers a remedy of this file.
func (t *transfer) takesConsent(remedy string) bool {
	if remedy == update {
		return t.mayUpdate()
	}
	return t.Job.Receive != nil && t.offers(remedy) && (remedy == overwrite || remedy == addBeside || remedy == goBack)
}

// allow resumes a receive with the remedy that its problem has offered.
func (t *transfer) allow(remedy string) {
	back := remedy == goBack || t.Job.Receive.consent.back // going back may raise a question of its own
	t.resume()
	t.changeReceive(func(r *receiveJob) {
		switch r.consent.back = back; remedy {
		case update:
			r.Update = true
		case overwrite, addBeside:
			r.consent.replace, r.consent.addBeside = t.InTheWay, true
		}
	})
}

// changeReceive edits a copy of t's job, since other goroutines may be reading the original.
func (t *transfer) changeReceive(edit func(*receiveJob)) {
	r := *t.Job.Receive
	edit(&r)
	t.Job.Receive = &r
}

// obstacles returns the paths of all the files that a row offers to replace.
func (s *server) obstacles(r *http.Request) (paths []string, _ error) {
	t, err := s.transfers.atRest(transferNumber(r))
	if err != nil {
		return nil, err
	} else if !t.takesConsent(overwrite) {
		return nil, errFailedAnew
	}
	list, err := s.fileList(r.Context(), t.Job.Receive.Delivery)
	if err != nil {
		return nil, err
	}
	for _, obstacle := range t.InTheWay {
		paths = append(paths, printable.Text(list.Path(obstacle.Entry)))
	}
	return paths, nil
}
