package whohas

import (
	"cmp"
	"encoding/csv"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"baton/internal/lab/cluster"
)

// A status is as in docs/scripting.md, with the page's counts. An earlier release lacks the standings.
type status struct {
	Delivery, State, Standing string
	MyStanding                string `json:"my_standing"`
	Released                  bool
	Expires                   string
	KeepSeconds               float64 `json:"keep_seconds"`
	Recipients                []recipient
	Signed, Named             int
}

type recipient struct {
	ID, Name, State, Standing string
	Link, Revoked, Withdrawn  bool
	Percent                   int
	Collected                 bool `json:"key_collected"`
	Time                      time.Time
	Team                      []recipient
	AddedBy                   struct{ Member string } `json:"added_by"`
	RevokedBy                 struct{ Member string } `json:"revoked_by"`
}

// compareViews reads all views at once. Each returns its first difference from the model, or "".
func (p *play) compareViews() {
	p.noteEvents()
	views := []struct {
		name string
		read func() string
	}{
		{"status", p.viewStatus}, {"sent", p.viewSent}, {"the report", p.viewReport}, {"the proof", p.viewProof},
		{"the page", p.viewPage}, {"the events", p.viewEvents}, {"the deputy's sent", p.viewDeputy}, {"inbox", p.viewInboxes},
	}
	if p.withdrawn[sender] {
		views = views[len(views)-1:]
	}
	differences := make([]string, len(views))
	var reads sync.WaitGroup
	for i, view := range views {
		reads.Go(func() { differences[i] = view.read() })
	}
	reads.Wait()
	seen := map[string]bool{} // what several views have wrong is one finding
	for i, difference := range differences {
		if aspect, detail, differs := strings.Cut(difference, ": "); differs && !seen[aspect] {
			seen[aspect] = true
			p.find(views[i].name+": "+aspect, "%s", detail)
		}
	}
}

func differ[T comparable](aspect string, got, want T) string {
	if got == want {
		return ""
	}
	return fmt.Sprintf("%s: it says %v, and should say %v", aspect, got, want)
}

// differIfSaid is for a field that an earlier release lacks.
func differIfSaid(aspect, got, want string) string {
	if got == "" && os.Getenv("BATON_TEST_BINARY") != "" {
		return ""
	}
	return differ(aspect, got, want)
}

func fails(err error) string { return "fails: " + err.Error() }

func sorted(items []string) string { return strings.Join(slices.Sorted(slices.Values(items)), "; ") }

func (p *play) personWith(id string) string {
	for who, user := range p.users {
		if user.ID == id {
			return who
		}
	}
	return ""
}

// describe says how a seat stands, as a line of JSON should.
func (d *delivery) describe(s *seat) string {
	state := d.signedState(s)
	outlasted := slices.ContainsFunc(d.seatsOf(s.holder), func(other *seat) bool { return other.good() || other.revokedAt > s.revokedAt })
	if !s.good() && (state != "complete" || outlasted && slices.Contains(d.seats, s)) { // a receipt shows on the seats that its signer kept longest
		state = "revoked"
	}
	return fmt.Sprint(s.house, " (", s.holder, ") ", state, " revoked=", !s.good(), " key=", d.hasKey(s.holder))
}

func (p *play) describeAll(lines []recipient) (all []string) {
	add := func(h house, r recipient) {
		all = append(all, fmt.Sprint(h, " (", p.personWith(r.ID), ") ", r.State, " revoked=", r.Revoked, " key=", r.Collected))
	}
	for _, line := range lines {
		if line.Team == nil {
			add(houseOf(line), line)
		}
		for _, member := range line.Team {
			add(houseOf(line), member)
		}
	}
	return all
}

func houseOf(line recipient) house {
	switch {
	case line.Team != nil:
		return house{kind: "team", name: line.Name}
	case line.Link:
		return house{kind: "link", name: line.Name}
	}
	return house{kind: "person"}
}

// standings lists each line as its kind, its name and how it stands.
func (p *play) standings(d *delivery, named bool) (all []string) {
	for _, line := range d.lines() {
		name := line[0].house.name
		if name == "" && named {
			name = p.nameOf(line[0].holder)
		}
		all = append(all, fmt.Sprint(line[0].house.kind, " ", name, " ", d.standing(line...)))
	}
	return all
}

// compare judges the sender's status of d. named says whether the reader has the sender's contacts.
func (p *play) compare(got status, d *delivery, named bool) string {
	var seats, standings []string
	for _, s := range d.seats {
		seats = append(seats, d.describe(s))
	}
	for _, line := range got.Recipients {
		if line.Standing != "" {
			standings = append(standings, fmt.Sprint(houseOf(line).kind, " ", line.Name, " ", line.Standing))
		}
	}
	return cmp.Or(
		differ("recipients", sorted(p.describeAll(got.Recipients)), sorted(seats)),
		differ("released", got.Released, d.released),
		differ("keep", got.KeepSeconds, d.keep.Seconds()),
		differ("expires", got.Expires != "", d.expires != 0),
		p.backdated(got, d),
		differIfSaid("standing", got.Standing, d.state()),
		differIfSaid("standings", sorted(standings), sorted(p.standings(d, named))))
}

// backdated finds a line that is complete since before its receipt, or before its link was used.
func (p *play) backdated(got status, d *delivery) string {
	for _, line := range got.Recipients {
		who := p.personWith(line.ID)
		if line.State != "complete" || line.Revoked || d.downloads[who] == nil {
			continue
		}
		early := d.downloads[who].signed.Sub(line.Time)
		for _, s := range d.seatsIn(houseOf(line)) {
			if s.good() {
				early = max(early, s.claimed.Sub(line.Time))
			}
		}
		if early > 0 {
			return fmt.Sprintf("times: %s signed for %v %v before it could", who, houseOf(line), early)
		}
	}
	return ""
}

func (p *play) viewStatus() string {
	got, err := cluster.Last[status](p.run(sender, "status", p.current.id))
	if err != nil {
		return fails(err)
	}
	difference := p.compare(got, p.current, true)
	for _, line := range got.Recipients {
		who, pending := p.personWith(line.ID), line.State != "complete" && !line.Revoked
		if line.Team == nil && pending {
			difference = cmp.Or(difference, differ("withdrawn", line.Withdrawn, p.withdrawn[who]))
		}
		if line.State == "receiving" {
			difference = cmp.Or(difference, differ("progress", line.Percent > 0, true))
		}
	}
	return difference
}

// listed compares a list of deliveries with those of want. Only one is followed, so the others must merely be there.
func listed(all []status, want []*delivery, followed *delivery) (its status, difference string) {
	var gotIDs, wantIDs []string
	for _, s := range all {
		if gotIDs = append(gotIDs, s.Delivery); followed != nil && s.Delivery == followed.id {
			its = s
		}
	}
	for _, d := range want {
		wantIDs = append(wantIDs, d.id)
	}
	return its, differ("deliveries", sorted(gotIDs), sorted(wantIDs))
}

func (p *play) viewSent() string {
	all, err := cluster.Lines[status](p.run(sender, "sent"))
	if err != nil {
		return fails(err)
	}
	got, difference := listed(all, p.deliveries, p.current)
	return cmp.Or(difference, p.compare(got, p.current, true))
}

func (p *play) viewInboxes() string {
	for _, who := range people {
		if p.idOf(who) == "" || p.withdrawn[who] {
			continue
		}
		all, err := cluster.Lines[status](p.run(who, "inbox"))
		if err != nil {
			return fails(err)
		}
		want := slices.DeleteFunc(slices.Clone(p.deliveries), func(d *delivery) bool { return len(d.seatsOf(who)) == 0 })
		var followed *delivery
		if slices.Contains(want, p.current) {
			followed = p.current
		} else if len(want) > 0 {
			followed = want[len(want)-1]
		}
		got, difference := listed(all, want, followed)
		if difference == "" && followed != nil {
			difference = p.compareSlice(got, followed, who)
		}
		if difference != "" {
			return difference + ", to " + who
		}
	}
	return ""
}

// compareSlice judges a recipient's status, which has only its own seats and its team's.
func (p *play) compareSlice(got status, d *delivery, who string) string {
	own := d.seatsOf(who)
	var seats []string
	for _, s := range d.seats {
		if seen := s.seenFrom(own); seen != nil {
			seats = append(seats, d.describe(seen))
		}
	}
	state := d.state()
	if !anyGood(own) && got.Standing == "revoked" {
		state = got.Standing
	}
	return cmp.Or(
		differ("recipients", sorted(p.describeAll(got.Recipients)), sorted(seats)),
		differ("released", got.Released, d.released),
		differIfSaid("my_standing", got.MyStanding, d.standing(own...)),
		differIfSaid("standing", got.Standing, state))
}

func (p *play) viewProof() string {
	proof := filepath.Join(p.dir, "proof")
	if err := p.run(sender, "proof", p.current.id, "--out", proof).Err(); err != nil {
		return fails(err)
	}
	got, err := cluster.Last[status](p.Operator().JSON(p.ctx, "verify", proof, "--network", p.NetworkFile))
	if err != nil {
		return fails(err)
	}
	return p.compare(got, p.current, false)
}

func (p *play) viewPage() string {
	d := p.current
	var card status
	var list []status
	if err := cmp.Or(p.page.get(p.ctx, "/api/deliveries/"+d.id, &card), p.page.get(p.ctx, "/api/deliveries", &list)); err != nil {
		return fails(err)
	}
	row, difference := listed(list, p.deliveries, p.current)
	count := fmt.Sprint(d.count())
	return cmp.Or(difference, differ("count", fmt.Sprint(card.Signed, card.Named), count), differ("count", fmt.Sprint(row.Signed, row.Named), count),
		p.compare(card, d, true), differIfSaid("standing", row.Standing, d.state()))
}

func (p *play) viewReport() string {
	d, path := p.current, filepath.Join(p.dir, "report-"+p.current.id)
	if err := p.run(sender, "report", d.id, "--out", path+".html").Err(); err != nil {
		return fails(err)
	}
	html, _ := os.ReadFile(path + ".html") // a file that is missing differs below
	table, _ := os.ReadFile(path + ".csv")
	signed, named := d.count()
	return cmp.Or(
		p.compareTable(string(table), d),
		differ("delivered", strings.Contains(string(html), "<strong>Delivered."), d.state() == "delivered"),
		differ("count", strings.Contains(string(html), fmt.Sprintf("%d of %d recipient", signed, named)), true))
}

// compareTable judges the CSV, which must also name everyone who has the key.
func (p *play) compareTable(table string, d *delivery) string {
	rows, err := csv.NewReader(strings.NewReader(table)).ReadAll()
	if err != nil || len(rows) < 2 {
		return fmt.Sprintf("CSV: %v in %q", err, table)
	}
	var standings []string
	takers := map[string]bool{}
	for _, row := range rows[1:] {
		cell := func(column string) string { return row[slices.Index(rows[0], column)] }
		if cell("recipient_kind") != "team_member" {
			standings = append(standings, fmt.Sprint(cell("recipient_kind"), " ", cell("recipient_name"), " ", cell("recipient_state")))
		}
		takers[p.personWith(cell("recipient_id"))] = true
		if difference := cmp.Or(
			differ("CSV's state", cell("delivery_state"), d.state()),
			differ("CSV's time", cell("signed_utc") != "", cell("recipient_state") == "complete")); difference != "" {
			return difference
		}
	}
	for who := range d.downloads {
		if d.hasKey(who) && !takers[who] {
			return "CSV's people: it leaves out " + who
		}
	}
	return differ("CSV's recipients", sorted(standings), sorted(p.standings(d, true)))
}
