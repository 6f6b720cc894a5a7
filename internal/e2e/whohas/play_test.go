package whohas

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"baton"
	"baton/internal/lab/cluster"
)

// files returns one cut of the package. Each file is a part for --only. Every other edit keeps the size.
func files(cut int) map[string]string {
	return map[string]string{"a": fmt.Sprintf("picture %03d", cut) + strings.Repeat("!", (cut+1)/2), "b": "sound"}
}

// A finding is a way in which the product and the model differ.
type finding struct {
	kind, detail string
	story        story // up to the step that showed it
}

// A play is one story on the shared network, with users of its own.
type play struct {
	*stage
	model
	ctx         context.Context //nolint:containedctx // a play is one call
	dir         string
	users       map[string]*cluster.User
	page        *page
	sofar       story
	findings    []finding
	couldSay    map[string]bool // the events that have been true at some time
	eventsWrong bool            // to ask again would only wait for the same
}

// play returns what a story finds. It goes on past a view that is wrong, but ends where the product does something else than the model.
func (s *stage) play(ctx context.Context, whole story) ([]finding, error) {
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	dir, err := os.MkdirTemp(s.dir, "story")
	if err != nil {
		return nil, err
	}
	defer os.RemoveAll(dir)
	p := &play{
		stage: s, ctx: ctx, dir: dir, users: map[string]*cluster.User{}, couldSay: map[string]bool{}, sofar: story{to: whole.to, keep: whole.keep},
		model: model{contacts: map[string]string{}, withdrawn: map[string]bool{}, to: whole.to, keep: whole.keep},
	}
	if err := p.setUp(); err != nil {
		return nil, err
	}
	defer p.page.close()
	going := p.take(step{verb: "rerun"}) && p.look()
	for i, next := range whole.steps {
		if !going {
			break
		} else if !p.applies(next) {
			continue
		}
		p.sofar.steps = append(p.sofar.steps, next)
		p.steps.Add(1)
		going = p.take(next) && (p.hurries(whole.steps[i+1:]) || p.look())
	}
	for _, who := range people { // those who may receive have been spared so far, since it changes the story
		if _, soon := p.dueNow(); going && !soon && p.mayReceive(who) {
			last := step{verb: "receive", who: who}
			p.sofar.steps = append(p.sofar.steps, last)
			going = p.take(last)
		}
	}
	return p.findings, nil
}

func (p *play) dueNow() (time.Time, bool) {
	if len(p.deliveries) == 0 {
		return time.Time{}, true
	}
	return p.current.due()
}

func (p *play) setUp() (err error) {
	for _, who := range append([]string{sender}, people...) {
		p.users[who] = &cluster.User{Binary: p.Binary, Home: filepath.Join(p.dir, who)}
		if who == guest {
			continue
		}
		invite := p.operate(p.ctx, "invite", "--user", p.inviteOf(who))
		joined, err := cluster.Last[struct{ ID string }](p.run(who, "join", strings.TrimSpace(invite.Stdout)))
		if err = errors.Join(invite.Err(), err); err == nil && who != sender {
			p.contacts[who] = who
			err = p.run(sender, "contact", "add", who, joined.ID).Err()
		}
		if p.users[who].ID = joined.ID; err != nil {
			return err
		}
	}
	if err := p.joinDeputy(); err != nil {
		return err
	}
	hook := map[string]string{"hook": "#!/bin/sh\n{ cat; echo; } >> \"$0.log\"\n"}
	if err := errors.Join(p.write("", hook), p.write("blocked", map[string]string{"reel": "in the way"}), p.write("reel", files(0))); err != nil {
		return err
	}
	p.page, err = openPage(p.ctx, p.users[sender])
	return err
}

// write makes files that can run. A process that forked meanwhile would hold one open for writing, and then it could not.
func (p *play) write(folder string, texts map[string]string) error {
	syscall.ForkLock.RLock()
	defer syscall.ForkLock.RUnlock()
	err := os.MkdirAll(filepath.Join(p.dir, folder), 0o700)
	for name, text := range texts {
		err = errors.Join(err, os.WriteFile(filepath.Join(p.dir, folder, name), []byte(text), 0o700))
	}
	return err
}

func (p *play) inviteOf(who string) string { return who + "-" + filepath.Base(p.dir) }

func (p *play) run(who string, args ...string) cluster.Result {
	return p.users[who].JSON(p.ctx, append(args, "--timeout", stepTimeout.String())...)
}

// find notes a finding, unless the story has one of its kind. It returns false, for a play that can't go on.
func (p *play) find(kind, format string, args ...any) bool {
	if !p.found(kind) && p.ctx.Err() == nil {
		sofar := p.sofar
		sofar.steps = slices.Clone(sofar.steps)
		p.findings = append(p.findings, finding{kind, fmt.Sprintf(format, args...), sofar})
	}
	return false
}

func (p *play) found(kind string) bool {
	return slices.ContainsFunc(p.findings, func(f finding) bool { return f.kind == kind })
}

var edits = []string{"add", "revoke", "keep", "expire"}

// applies reports whether a step can be taken, and has one right result.
func (p *play) applies(s step) bool {
	d := p.current
	if got := d.downloads[s.who]; s.how == "fails" && got != nil && got.state == "complete" && !p.mayReceive(s.who) {
		return false // one who has signed may still check a folder
	}
	if p.withdrawn[sender] && (s.verb == "deputy" || s.byDeputy && s.verb != "cancel") {
		return false
	}
	switch s.verb {
	case "use link", "use first link":
		return p.link(s) != nil
	case "receive", "revoke":
		return s.who != guest || p.users[guest].ID != ""
	case "expire":
		return s.term != short || !d.usedOnly // a download may put off the expiry
	case "withdraw":
		return !p.withdrawn[s.who]
	}
	return true
}

func (p *play) link(s step) *seat {
	issued := p.current.seatsIn(house{kind: "link", name: s.name})
	if len(issued) == 0 {
		return nil
	} else if s.verb == "use first link" {
		return issued[0]
	}
	return issued[len(issued)-1]
}

// hurries reports whether the next step is an edit that can come before a release that is pending.
func (p *play) hurries(rest []step) bool {
	p.noteEvents()
	at, soon := p.current.due()
	return soon && time.Until(at) > short/2 && len(rest) > 0 && slices.Contains(edits, rest[0].verb) && p.applies(rest[0])
}

// take takes a step in the model and in the product, and reports whether the story can go on.
func (p *play) take(s step) bool {
	p.now, p.byDeputy = time.Now(), s.byDeputy
	deadline, racing := p.dueNow()
	racing = racing && len(p.deliveries) > 0
	var ran cluster.Result
	switch s.verb {
	case "wait":
		time.Sleep(short + short/10)
		return true
	case "withdraw":
		p.withdrawn[s.who] = true
		return p.exits(s, p.operate(p.ctx, "withdraw", p.inviteOf(s.who)), exitDone)
	case "deputy":
		return p.exits(s, p.run(sender, "deputy", s.how, p.idOf(deputy)), p.depute(s.how))
	case "contact":
		return p.rename(s)
	case "receive", "use link", "use first link":
		return p.fetch(s)
	}
	if s.how == "edited" {
		p.cut++
		if err := p.write("reel", files(p.cut)); err != nil {
			return p.find("the files can't be edited", "%v", err)
		}
	}
	args, want := p.command(s)
	if ran = p.run(s.editor(), args...); s.byDeputy && !p.manages(p.current) {
		return p.exits(s, ran, exitNotYours)
	}
	cameFirst := ran.Code == exitDone && slices.Contains(edits, s.verb) // since what exits 0 is in effect
	if racing && time.Now().After(deadline) && !cameFirst {
		p.undecided.Add(1) // either may have come first
		return false
	}
	if p.withdrawn[sender] && !s.byDeputy {
		return ran.Code != exitDone || p.find("a withdrawn sender's "+s.verb, "it exits 0")
	}
	before := len(p.deliveries)
	return p.exits(s, ran, want()) && (ran.Code != exitDone || s.verb != "rerun" && s.verb != "add" || p.learn(s, ran, len(p.deliveries) > before))
}

// command returns the sender's command for a step, and the same step in the model.
func (p *play) command(s step) (args []string, want func() int) {
	if s.verb == "rerun" {
		keep := p.keep
		if s.how == "keep" {
			keep = s.term
		}
		args = append([]string{"send", filepath.Join(p.dir, "reel"), "--keep", keep.String()}, p.flags(p.to...)...)
		if s.how == "again" {
			args = append(args, "--again")
		}
		return args, func() int { return p.send(s.how == "again", keep) }
	}
	id := p.current.id
	switch s.verb {
	case "add":
		return append([]string{"add", id}, p.flags(s.house)...), func() int { return p.add(s.house) }
	case "revoke":
		if s.who != "" && s.how != "by id" {
			s.name = p.nameOf(s.who)
		}
		return []string{"revoke", id, "--to", cmp.Or(s.name, p.idOf(s.who))}, func() int { return p.revoke(s.name, s.who) }
	case "keep":
		return []string{"expire", id, "--keep", s.term.String()}, func() int { return p.setTerm(s.verb, s.term) }
	case "expire":
		return []string{"expire", id, "--expires", s.term.String()}, func() int { return p.setTerm(s.verb, s.term) }
	}
	return []string{"cancel", id}, p.cancel
}

func (p *play) idOf(who string) string {
	if user := p.users[who]; user != nil {
		return user.ID
	}
	return ""
}

func (p *play) flags(houses ...house) (flags []string) {
	for _, h := range houses {
		words := h.people()
		for i, who := range words {
			words[i] = cmp.Or(p.nameOf(who), p.idOf(who))
		}
		switch list := strings.Join(words, ","); h.kind {
		case "person":
			flags = append(flags, "--to", list)
		case "link":
			flags = append(flags, "--to-link", h.name)
		case "team":
			flags = append(flags, "--to-any", h.name+"="+list)
		}
	}
	return flags
}

// exits compares exit codes. Of two reasons to refuse an edit, the product may give either.
func (p *play) exits(s step, ran cluster.Result, want int) bool {
	if ran.Code == want || want == exitFailed && ran.Code == exitUsage && s.verb == "add" {
		return true
	}
	return p.find(fmt.Sprintf("%s exits %d, not %d", s.verb, ran.Code, want), "%s %v", s.who, &cluster.ExitError{Result: ran})
}

// learn takes the id and the links that send or add has printed.
func (p *play) learn(s step, ran cluster.Result, isNew bool) bool {
	said, err := cluster.Last[struct {
		Delivery string
		Links    []struct{ Name, Link string }
	}](ran)
	d := p.current
	if isNew && !slices.ContainsFunc(p.deliveries, func(old *delivery) bool { return old.id == said.Delivery }) {
		d.id = said.Delivery
	}
	if err != nil || said.Delivery != d.id {
		return p.find(fmt.Sprintf("%s: a new delivery is %t", s.verb, !isNew), "%v\n%s", err, ran.Stderr)
	}
	for _, link := range said.Links {
		good := slices.DeleteFunc(d.seatsIn(house{kind: "link", name: link.Name}), func(s *seat) bool { return !s.good() })
		if len(good) == 0 {
			return p.find(s.verb+" prints a link that is revoked", "for %s\n%s", link.Name, ran.Stderr)
		}
		good[0].secret = link.Link
	}
	return len(d.where(func(s *seat) bool { return s.house.kind == "link" && s.secret == "" })) == 0 || p.find(s.verb+" prints no link", "%s", ran.Stdout)
}

// rename gives a person the name of a contact, which whoever had it loses.
func (p *play) rename(s step) bool {
	for name, who := range maps.Clone(p.contacts) {
		if name == s.name || who == s.who {
			if delete(p.contacts, name); !p.editContacts(s, "remove", name) {
				return false
			}
		}
	}
	p.contacts[s.name] = s.who
	return p.editContacts(s, "add", s.name, p.idOf(s.who))
}

// fetch has someone try to receive, and compares what arrives.
func (p *play) fetch(s step) bool {
	d := p.current
	out := filepath.Join(p.dir, "out", d.id, s.who)
	args := []string{"receive", d.id, "--out", out}
	if part, only := strings.CutPrefix(s.how, "only "); only {
		args = append(args, "--only", part)
	} else if s.how == "fails" {
		args[3] = filepath.Join(p.dir, "blocked")
	}
	var want int
	if s.name == "" {
		want = p.receive(s.who, s.how)
	} else {
		args[1] = p.link(s).secret
		if s.how == "fails" && p.mayClaim(p.link(s), s.who) && !p.claimAfterFailing(s, args) {
			return false
		}
		want = p.useLink(p.link(s), s.who, s.how)
	}
	had := arrived(out)
	ran := p.run(s.who, args...)
	if user := p.users[s.who]; user.ID == "" && want != exitNotYours {
		me, _ := cluster.Last[struct{ ID string }](p.run(s.who, "id")) // the views show if that fails
		user.ID = me.ID
	}
	if !p.exits(s, ran, want) {
		return false
	}
	if want == exitDone && len(d.downloads[s.who].parts) == 0 {
		had = files(d.cut)
		defer os.RemoveAll(out)
	} else if part, only := strings.CutPrefix(s.how, "only "); only && want == exitDone {
		had[part] = files(d.cut)[part]
	}
	return maps.Equal(arrived(out), had) || p.find("wrong files", "%s has %v, not %v", s.who, arrived(out), had)
}

// claimAfterFailing checks that a first try which fails leaves the link unused. It then uses the link with
// no download, as the page does for "go on anyway", so that stories have owners who have collected no key.
func (p *play) claimAfterFailing(s step, args []string) bool {
	if !p.exits(s, p.run(s.who, args...), exitFiles) {
		return false
	}
	client, err := baton.Open(p.users[s.who].Home)
	if err != nil {
		return p.find("no home", "%v", err)
	}
	defer client.Close()
	ctx := p.users[s.who].Context(p.ctx)
	seen, err := client.Look(ctx, args[1])
	if err == nil {
		_, err = client.UseLink(ctx, args[1])
	}
	return err == nil && seen.Unused || p.find("a spent link", "after a try of %s that failed, unused is %v: %v", s.who, seen.Unused, err)
}

func arrived(out string) map[string]string {
	got := map[string]string{}
	for name := range files(0) {
		if text, err := os.ReadFile(filepath.Join(out, "reel", name)); err == nil {
			got[name] = string(text)
		}
	}
	return got
}

// look waits for a release that is due, compares the views, and has everyone try to
// receive for whom that changes nothing.
func (p *play) look() bool {
	if !p.awaitRelease() {
		return false
	}
	p.compareViews()
	for _, who := range people {
		got := p.current.downloads[who]
		harmless := !p.mayReceive(who) || got != nil && got.state == "complete"
		if harmless && p.idOf(who) != "" && !p.fetch(step{verb: "a try to receive", who: who}) {
			return false
		}
	}
	return true
}

// downloadHold is how long a download's last progress puts off a release.
const downloadHold = 45 * time.Minute / timeScale

func (p *play) awaitRelease() bool {
	d := p.current
	at, soon := d.due()
	if !soon {
		return true
	}
	readers := slices.DeleteFunc(append([]string{sender}, people...), func(who string) bool {
		return p.withdrawn[who] || who != sender && len(d.seatsOf(who)) == 0
	})
	for began := time.Now(); len(readers) > 0; time.Sleep(short / 10) {
		got, err := cluster.Last[status](p.run(readers[0], "status", d.id))
		switch {
		case err != nil:
			return p.find("status fails", "%v", err)
		case got.Released && time.Now().Before(at):
			return p.find("the data goes early", "by %v", time.Until(at))
		case got.Released:
			d.released = true
			return true
		case d.mayBeFetched() && time.Since(began) < stepTimeout+downloadHold:
		case time.Since(began) > stepTimeout:
			return p.find("the data stays", "it is %s, and should be %s", got.State, d.state())
		}
	}
	return false
}
