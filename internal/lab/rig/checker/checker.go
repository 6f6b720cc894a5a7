// Package checker judges a history by baton's promises. It knows only what the
// documents say, and of the code that it judges imports only the counting rules
// of package epoch, which have a model of their own.
package checker

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"baton/internal/lab/rig/history"
)

// A Rule is a promise, or a part of one, that a history can break.
type Rule string

// The rules. docs/design/promises.md ties each to its promise.
const (
	Lost       Rule = "lost"       // a handed-off delivery did not reach a recipient
	Copies     Rule = "copies"     // the disks held fewer copies than were promised
	Dropped    Rule = "dropped"    // a relay deleted a signed lot before the release, and not as surplus
	Unrepaired Rule = "unmended"   // copies stayed short after the faults
	Share      Rule = "share"      // repaired copies rested on a volunteer beyond its share
	Strayed    Rule = "strayed"    // a relay had a lot of a delivery that was restricted to others
	Silent     Rule = "silent"     // a query got no answer though a quorum was up
	WrongByte  Rule = "wrong-byte" // what stood under a final name was not the source
	Stale      Rule = "stale"      // no order of the writes explains the reads of a record
	Record     Rule = "record"     // a record said what can't be true
	Timestamp  Rule = "stamp"      // a time on record was missing, outside the true moments, or later than before
	Grace      Rule = "grace"      // the data did not stay for the time to keep
	Edit       Rule = "edit"       // an edit that exited with 0 was not in effect
	Verdict    Rule = "verdict"    // a verdict was better or worse than the disks allow
	Handoff    Rule = "handoff"    // a send claimed copies that the disks lacked
	Repeat     Rule = "repeat"     // a repeated send made a second delivery beside a sound one, or for someone who is revoked
	Standing   Rule = "standing"   // a status, a CSV or the page's count was wrong about who has signed
	Event      Rule = "event"      // a hook was told what was not so
	Untold     Rule = "untold"     // a hook or a verdict never told what was so
	Grudge     Rule = "grudge"     // after the faults a command went on waiting, and a rerun finished
	Revoked    Rule = "revoked"    // a recipient got a package after being revoked
	Deputy     Rule = "deputy"     // a deputy's edit took effect after her removal
	Privacy    Rule = "privacy"    // a recipient was shown another
	Link       Rule = "link"       // a link served two homes, or the record shows another owner; an upload link gave two deliveries, or one once revoked
	Proof      Rule = "proof"      // a true proof failed, or an altered one passed
	Epoch      Rule = "epoch"      // a change hung, the chain forked or lacked closers, or a past epoch signed a proof
	Leak       Rule = "leak"       // a node wrote plaintext, a name or a key
	Capacity   Rule = "capacity"   // a relay stored more than it offered
	ExitCode   Rule = "exit-code"  // a command failed in a way that nothing excuses
	Hang       Rule = "hang"       // a command did not end in time
	Crash      Rule = "crash"      // a node ended by itself
)

// A Violation is one broken rule.
type Violation struct {
	Rule Rule   `json:"rule"`
	Text string `json:"text"`
}

// A Report is the verdict on a history, and how much that history tried.
type Report struct {
	Violations []Violation `json:"violations"`
	Counts     Counts      `json:"counts"`
	LeftOut    []string    `json:"left_out,omitempty"`
}

// Counts says how often each thing happened.
type Counts map[string]int

// The counts that sum a run up. There is also one for each kind of fault.
const (
	HandedOff  = "deliveries handed off"
	Delivered  = "deliveries handed off and received"
	Striped    = "deliveries handed off and received, in several stripes"
	Restricted = "deliveries handed off with a restriction"
	Raced      = "links refused to a second home"
	Requested  = "deliveries handed off by upload links"
	Corrected  = "corrections sent and managed by a deputy"
	LiveFaults = "faults on nodes with live work"
	Punched    = "MB sent on punched connections"
)

// Add adds other's counts to c.
func (c Counts) Add(other Counts) {
	for name, n := range other {
		c[name] += n
	}
}

// Merge sums up the reports on separate histories.
func Merge(reports ...Report) Report {
	sum := Report{Counts: Counts{}}
	for _, r := range reports {
		sum.Counts.Add(r.Counts)
		sum.Violations, sum.LeftOut = append(sum.Violations, r.Violations...), append(sum.LeftOut, r.LeftOut...)
	}
	slices.Sort(sum.LeftOut)
	sum.LeftOut = slices.Compact(sum.LeftOut)
	return sum
}

// Check judges the events of one run. skew bounds how far apart the clocks of
// the machines that wrote them were.
func Check(events []history.Event, skew time.Duration) Report {
	c := index(events, skew)
	c.checkCommands()
	c.checkAnswers()
	for _, id := range slices.Sorted(maps.Keys(c.deliveries)) {
		d := c.deliveries[id]
		c.checkDelivered(d)
		c.checkTrees(d)
		c.checkReads(d)
		c.checkSlices(d)
		c.checkLinks(d)
		c.checkOrder(d)
		c.checkProof(d)
		c.checkTimestamps(d)
		c.checkGrace(d)
		c.checkEdits(d)
		c.checkRegrants(d)
		c.checkVerdicts(d)
		c.checkHandoffs(d)
		c.checkStandings(d)
		c.checkEvents(d)
		c.checkCustody(d)
		c.checkRepaired(d)
		c.checkRestriction(d)
	}
	c.checkRequests()
	c.checkDesks()
	c.checkNodes()
	c.checkEpochs()
	return c.Report
}

// A span is when something happened, widened by the clocks' skew.
type span struct{ start, end time.Time }

// never is later than all events.
var never = time.Unix(0, 1<<62)

func clock(at time.Time) string {
	if at.Equal(never) {
		return "never"
	}
	return at.UTC().Format("15:04:05.000")
}

type command struct {
	span
	*history.Command
}

func (c command) String() string {
	verb := cmp.Or(string(c.Step), c.Verb)
	if c.Way != history.ByCommand {
		verb += " (" + c.Way + ")"
	}
	return fmt.Sprintf("%s by %.10s of %.12s (job %d) from %s for %s", verb, c.User, c.Delivery, c.Job,
		clock(c.start), c.end.Sub(c.start).Round(time.Millisecond))
}

type fault struct {
	span
	*history.Fault
}

type census struct {
	span
	*history.Census
}

// A read is one command's view of one record.
type read struct {
	command
	history.Result
}

type checker struct {
	Report
	events     []history.Event
	overloaded bool
	unwatched  bool
	spare      int
	relays     int
	indirect   []string
	looked     bool // at the relays' disks, throughout
	skew       time.Duration
	jobs       map[int64]*job
	deliveries map[string]*delivery
	commands   []command
	faults     []fault
	censuses   []census
	changes    []change
}

type job struct {
	*history.Job
	sends  []command
	owners map[string][]owner // by link
}

type delivery struct {
	*job
	id       string
	commands []command // all that name it, in the order of their starts
	rivals   []command // of the homes that lost a link; they are not among the others
	reads    []read
	kept     []*history.Kept
	holdings map[string][]holding // by relay, in order
	told     []told
	ruined   bool
	gone     []string // the addresses of relays that had left for good when it was ruined
}

func (c *checker) broke(rule Rule, format string, args ...any) {
	c.Violations = append(c.Violations, Violation{rule, fmt.Sprintf(format, args...)})
}

func index(events []history.Event, skew time.Duration) *checker {
	events = slices.SortedStableFunc(slices.Values(events), func(a, b history.Event) int { return a.Start.Compare(b.Start) })
	c := &checker{Report: Report{Counts: Counts{}}, events: events, skew: skew, jobs: map[int64]*job{}, deliveries: map[string]*delivery{}}
	for _, e := range events {
		at := span{e.Start.Add(-skew / 2), e.End.Add(skew / 2)}
		switch {
		case e.Setting != nil:
			c.overloaded, c.LeftOut, c.spare = e.Setting.Overloaded, e.Setting.LeftOut, max(c.spare, e.Setting.Spare)
			c.unwatched, c.relays, c.indirect = e.Setting.Unwatched, e.Setting.Relays, e.Setting.Indirect
		case e.Job != nil:
			c.jobs[cmp.Or(e.Job.Number, e.Job.Bytes)] = &job{Job: e.Job, owners: map[string][]owner{}}
		case e.Command != nil:
			c.commands = append(c.commands, command{at, e.Command})
		case e.Fault != nil:
			c.faults = append(c.faults, fault{at, e.Fault})
		case e.Change != nil:
			c.changes = append(c.changes, change{at, e.Change})
		case e.Census != nil:
			c.censuses = append(c.censuses, census{at, e.Census})
		case e.Punched != nil:
			c.Counts[Punched] += int(*e.Punched / 1e6)
		}
	}
	c.noteOwners()
	for _, cmd := range c.commands {
		c.file(cmd)
	}
	for _, e := range events {
		c.attach(e)
	}
	return c
}

// attach gives a delivery what the lab has seen of it, or done to it.
func (c *checker) attach(e history.Event) {
	at := span{e.Start, e.End}
	switch {
	case e.Kept != nil && c.deliveries[e.Kept.Delivery] != nil:
		d := c.deliveries[e.Kept.Delivery]
		d.kept = append(d.kept, e.Kept)
	case e.Fault != nil && c.deliveries[e.Fault.Ruins] != nil:
		d := c.deliveries[e.Fault.Ruins]
		d.ruined, d.gone = true, e.Fault.Gone
	case e.Told != nil && c.deliveries[e.Told.Delivery] != nil:
		d := c.deliveries[e.Told.Delivery]
		d.told = append(d.told, told{e.End, e.Told})
	case e.Holding != nil:
		c.looked = true
		if d := c.deliveries[e.Holding.Delivery]; d != nil {
			d.holdings[e.Holding.Node] = append(d.holdings[e.Holding.Node], holding{at, e.Holding.Lots})
		}
	case e.Untold != nil:
		c.broke(Untold, "from %s to %s the lab waited in vain for %s of %.12s", clock(e.Start), clock(e.End), e.Untold.What, e.Untold.Delivery)
	}
}

// file puts cmd, and the records that it printed, with their deliveries.
func (c *checker) file(cmd command) {
	id := cmd.Delivery
	if j := c.jobs[cmd.Job]; cmd.Verb == history.Send && j != nil {
		j.sends = append(j.sends, cmd)
		if len(cmd.Results) > 0 {
			id = cmd.Results[0].Delivery
		}
	}
	if d := c.delivery(id, cmd.Job); d != nil && d.isRival(cmd.User) {
		d.rivals = append(d.rivals, cmd)
		return
	} else if d != nil {
		d.commands = append(d.commands, d.asHouse(cmd))
	}
	for _, line := range cmd.Results {
		// A proof is read when it is saved, not when it is verified.
		if line.State != "" && cmd.Verb != history.Verify {
			if d := c.delivery(line.Delivery, cmp.Or(cmd.Job, line.Bytes)); d != nil {
				d.reads = append(d.reads, read{d.asHouse(cmd), d.byHouse(line)})
			}
		}
	}
}

// delivery returns nil for one that no job of this history explains, as an
// inbox may list those of earlier runs.
func (c *checker) delivery(id string, size int64) *delivery {
	if c.deliveries[id] == nil && id != "" && c.jobs[size] != nil {
		c.deliveries[id] = &delivery{job: c.jobs[size], id: id, holdings: map[string][]holding{}}
	}
	return c.deliveries[id]
}

// runs returns d's commands with the verb. If who is not "", it returns only
// those that concern that recipient.
func (d *delivery) runs(verb, who string) []command {
	return slices.DeleteFunc(slices.Clone(d.commands), func(c command) bool {
		return c.Verb != verb || who != "" && c.User != who && c.Target != who
	})
}

// began returns when the first of runs started, or never.
func began(runs []command) time.Time {
	if len(runs) == 0 {
		return never
	}
	return runs[0].start
}

// succeeded returns when the first of runs exited with 0, or never.
func succeeded(runs []command) time.Time {
	at := never
	for _, run := range runs {
		if run.Code == 0 {
			at = earlier(at, run.end)
		}
	}
	return at
}

// effective returns when the first of runs started, or never if none succeeded.
func effective(runs []command) time.Time {
	if succeeded(runs).Equal(never) {
		return never
	}
	return began(runs)
}

func earlier(a, b time.Time) time.Time {
	if b.Before(a) {
		return b
	}
	return a
}

func later(a, b time.Time) time.Time {
	if b.After(a) {
		return b
	}
	return a
}

func (d *delivery) handedOff() time.Time { return succeeded(d.runs(history.Send, "")) }

// promised returns the recipients whom the sender was told would get d.
func (d *delivery) promised() []string {
	named := slices.Clone(d.To)
	for _, add := range d.runs(history.Add, "") {
		if add.Code == 0 && !slices.Contains(named, add.Target) {
			named = append(named, add.Target)
		}
	}
	return named
}

// finishing returns who's receives that may have signed: those that left the
// package under its final name.
func (d *delivery) finishing(who string) []command {
	return slices.DeleteFunc(d.runs(history.Receive, who), func(c command) bool { return c.Tree == "" && c.Code != 0 })
}

// releasable returns the first moment at which a release of d could be right.
// No run lasts until a delivery expires, and no edit shortens its time to keep.
func (d *delivery) releasable() time.Time {
	var all time.Time
	for _, who := range d.promised() {
		if done := earlier(began(d.finishing(who)), effective(d.runs(history.Revoke, who))); done.After(all) {
			all = done
		}
	}
	return earlier(earlier(all.Add(d.Keep), never), effective(d.runs(history.Cancel, "")))
}

// outlasts reports whether d is still kept when the run ends.
func (d *delivery) outlasts() bool {
	return d.Keep >= time.Hour && !d.handedOff().Equal(never) && len(d.runs(history.Cancel, "")) == 0
}

// excused reports whether who may fail to get d after at.
func (d *delivery) excused(who string, at time.Time) bool {
	return d.ruined || effective(d.runs(history.Cancel, "")).Before(at) || effective(d.runs(history.Revoke, who)).Before(at)
}
