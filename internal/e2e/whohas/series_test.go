package whohas

import (
	"cmp"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"baton"
	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
)

const seriesSteps, mostVersions = 24, 5

// TestWhoHasWhichVersion plays random stories about the versions of one package, each on a network of its own in fake time. Any version may be
// cancelled, expire or be released before, during or after the upload of the next. In the end, everyone who is due a version must get it.
func TestWhoHasWhichVersion(t *testing.T) { searchSeries(t, false) }

func searchSeries(t *testing.T, withDeputy bool) {
	seed, began := max(*firstSeed, 1), time.Now()
	if *searchFor > 0 && *firstSeed == 0 {
		seed = 1 + rand.IntN(1<<30)
	}
	for first := true; (first || time.Since(began) < *searchFor) && !t.Failed(); first, seed = false, seed+*howMany {
		t.Run(fmt.Sprint("from seed ", seed), func(t *testing.T) {
			for n := range *howMany {
				t.Run(fmt.Sprint(seed+n), func(t *testing.T) {
					t.Parallel()
					ct.InFakeTime(t, func(t *testing.T) { playSeries(t, uint64(seed+n), withDeputy) })
				})
			}
		})
	}
}

// A seriesPlay is one such story.
type seriesPlay struct {
	*testing.T
	*cluster.Cluster
	series
	random *rand.Rand
	dir    string
	rerun  []string            // the send of the last version, while that is unfinished
	holds  map[string]*version // what each person's folder has

	deputy  string // who may be named as one, if anyone
	deputed bool
}

func oneOf[T any](p *seriesPlay, from ...T) T { return from[p.random.IntN(len(from))] }

func playSeries(t *testing.T, seed uint64, withDeputy bool) {
	users := append([]string{sender}, members...)
	if withDeputy {
		users = append(users, deputy)
	}
	c := ct.Start(t, cluster.Options{Relays: 3, Users: users})
	p := &seriesPlay{T: t, Cluster: c, random: rand.New(rand.NewPCG(seed, 0)), dir: t.TempDir(), holds: map[string]*version{}}
	first := &version{number: 1, files: map[string]string{}, revoked: map[string]bool{"bob": false}, signed: map[string]bool{}, deputys: map[string]bool{}, turn: map[string]int{}, added: map[string]bool{}}
	if oneOf(p, true, false) {
		first.revoked["carol"] = false
	}
	for i := range 30 {
		first.files[fmt.Sprintf("%02d0", i)] = p.frame()
	}
	first.id = ct.Must(cluster.Last[status](p.must(exitDone, sender, "send", p.source(first.files), "--to", strings.Join(first.good(), ","))))(t).Delivery
	p.series = series{first}
	if withDeputy {
		p.deputy = oneOf(p, deputy, "carol")
	}
	for range seriesSteps {
		p.turnDeputy()
		p.step()
		p.look()
	}
	p.finishSend()
	for _, v := range p.series {
		for _, who := range v.good() {
			p.look()
			if !v.changesOnly {
				p.loseFiles(who)
			}
			p.receive(v, who)
		}
	}
	for _, v := range p.series {
		p.cancel(v)
	}
	p.look()
	ct.Eventually(t, 10*time.Minute, func() error {
		return ct.Want("a relay has lots", slices.ContainsFunc(c.Relays(), func(n *cluster.Node) bool { return len(n.SignedLots()) > 0 }), false)
	})
}

func (p *seriesPlay) frame() string {
	data := make([]byte, 60_000+p.random.IntN(2))
	for i := range data {
		data[i] = byte(p.random.Uint32())
	}
	return string(data)
}

// source writes some files to a new path, so that no rule about overlapping paths applies.
func (p *seriesPlay) source(files map[string]string) string {
	reel := filepath.Join(p.TempDir(), "reel")
	ct.Check(p, os.Mkdir(reel, 0o700))
	for name, data := range files {
		ct.Check(p, os.WriteFile(filepath.Join(reel, name), []byte(data), 0o600))
	}
	return reel
}

func (p *seriesPlay) run(who string, args ...string) cluster.Result {
	ran := p.User(who).JSON(p.Context(), append(slices.Clip(args), "--timeout", "5m")...)
	p.Logf("%s: %.14s: exit %d", who, args, ran.Code)
	return ran
}

func (p *seriesPlay) must(code int, who string, args ...string) cluster.Result {
	p.Helper()
	ran := p.run(who, args...)
	ct.Fails(p, ran, code)
	return ran
}

func (p *seriesPlay) step() {
	sent := p.handedOff()
	v, who := oneOf(p, oneOf(p, sent...), sent[len(sent)-1]), oneOf(p, members...)
	_, named := v.revoked[who]
	switch verb := oneOf(p, "send", "send", "send", "send", "take", "take", "take", "take", "take", "try", "add", "add", "revoke", "lose", "end", "end"); {
	case verb == "send" && p.rerun != nil && oneOf(p, true, true, true, true, false):
		p.finishSend()
	case verb == "send" && p.rerun != nil:
		p.cancel(p.series[len(p.series)-1])
		p.rerun = nil
	case verb == "send" && len(p.series) < mostVersions:
		p.send(v)
	case verb == "take":
		p.receive(v, oneOf(p, slices.Sorted(maps.Keys(v.revoked))...))
	case verb == "try":
		p.receive(v, who)
	case verb == "lose":
		p.loseFiles(who)
	case verb == "add", verb == "revoke" && named && !v.ended():
		p.changeRecipient(v, verb, who)
	case verb == "end":
		p.end(v)
	}
}

func (p *seriesPlay) changeRecipient(v *version, verb, who string) {
	args, isNew := []string{verb, v.id, "--to", p.User(who).ID}, verb == "add" && !slices.Contains(v.good(), who)
	switch by := p.editor(v, args...); {
	case v.ended():
		p.must(exitFailed, by, args...)
	case isNew && v.changesOnly && !v.replaces.hasSigned(who):
		p.must(exitUsage, by, args...)
	default:
		p.must(exitDone, by, args...)
		if verb == "revoke" {
			p.revoke(v, who)
		} else if isNew || by == sender && p.bar(who) {
			p.add(v, who, by != sender)
		}
	}
}

func (p *seriesPlay) end(v *version) {
	flag := oneOf(p, "", "--expires=1s", "--keep=0")
	switch args := []string{"expire", v.id, flag}; {
	case flag == "":
		p.cancel(v)
	case v.ended():
		p.must(exitFailed, p.editor(v, args...), args...)
	default:
		p.must(exitDone, p.editor(v, args...), args...)
		v.timedOut, v.keepsNothing = flag == "--expires=1s", v.keepsNothing || flag == "--keep=0"
	}
}

func (p *seriesPlay) cancel(v *version) {
	p.must(exitDone, p.editor(v, "cancel", v.id), "cancel", v.id)
	v.cancelled = v.cancelled || !v.timedOut
}

// send begins a version in the place of old. Half of the sends are killed once they have named their recipients.
func (p *seriesPlay) send(old *version) {
	files := maps.Clone(old.files)
	switch name := oneOf(p, slices.Sorted(maps.Keys(files))...); oneOf(p, "change", "cut", "insert") {
	case "change":
		files[name] = p.frame()
	case "cut":
		delete(files, name)
	default:
		files[name+"b"] = p.frame()
	}
	to, changesOnly := oneOf(p, nil, nil, nil, []string{oneOf(p, members...)}), oneOf(p, old.state() == "delivered", old.state() == "delivered", false, oneOf(p, false, true))
	args := []string{"send", p.source(files), "--replaces", old.id, fmt.Sprint("--changes-only=", changesOnly)}
	if to != nil {
		args = append(args, "--to", to[0])
	}
	v := p.next(old, to, changesOnly)
	if v == nil || !p.deputed && p.inheritsFromDeputy(v) {
		if ran := p.run(sender, args...); ran.Code != exitFailed && ran.Code != exitUsage {
			p.Fatalf("it is not refused: %v", &cluster.ExitError{Result: ran})
		}
		return
	}
	v.files, p.rerun, p.series = files, args, append(p.series, v)
	if p.deputed {
		v.appoint()
	}
	if oneOf(p, true, false) {
		p.finishSend()
		return
	}
	p.Logf("killed midway: %.14s", args)
	sending := p.User(sender).Start(p.Context(), append(slices.Clip(args), "--limit", "20kB")...)
	defer sending.Kill()
	ct.Eventually(p, 2*time.Minute, func() error {
		all, err := p.User(sender).Sent(p.Context())
		at := slices.IndexFunc(all, func(d cluster.Status) bool { return d.State == "uploading" && len(d.Recipients) == len(v.revoked) })
		if at < 0 {
			return fmt.Errorf("no upload (%w): %s", err, sending.Stderr())
		}
		if v.id = all[at].Delivery; p.deputed {
			return p.compareDeputysList()
		}
		return nil
	})
}

func (p *seriesPlay) finishSend() {
	if p.rerun == nil {
		return
	}
	v := p.series[len(p.series)-1]
	id := ct.Must(cluster.Last[status](p.must(exitDone, sender, p.rerun...)))(p).Delivery
	if v.id != "" {
		ct.Check(p, ct.Want("the delivery that a rerun hands off", id, v.id))
	}
	v.id, p.rerun = id, nil
	for _, who := range v.good() {
		if v.inherits && !p.deputed && p.owesToDeputy(v, who) {
			p.edit(v, who, true)
		}
	}
	v.handOff()
}

func (p *seriesPlay) loseFiles(who string) {
	p.Log(who, "deletes its files")
	ct.Check(p, os.RemoveAll(filepath.Join(p.dir, who)))
	delete(p.holds, who)
}

func (p *seriesPlay) filesOf(who string) map[string]string {
	reel, files := filepath.Join(p.dir, who, "reel"), map[string]string{}
	entries, _ := os.ReadDir(reel) // it may not be there
	for _, entry := range entries {
		files[entry.Name()] = string(ct.Must(os.ReadFile(filepath.Join(reel, entry.Name())))(p))
	}
	return files
}

// receive has someone try to turn its folder into v. That ends with exactly v, or with the folder as it was.
func (p *seriesPlay) receive(v *version, who string) {
	held, before := p.holds[who], p.filesOf(who)
	want := []int{exitDone}
	switch {
	case !slices.Contains(v.good(), who), v.ended() && (!v.signed[who] || held == nil):
		want = []int{exitNotYours}
	case v.ended() && held != v: // another version may have all of its files
		want = append(want, exitNotYours)
	case v.changesOnly && held == nil:
		want = []int{exitFiles}
	case v.changesOnly && held != v && held != v.replaces: // likewise
		want = append(want, exitFiles)
	}
	ran := p.run(who, "receive", v.id, "--out", filepath.Join(p.dir, who), "--overwrite")
	if !slices.Contains(want, ran.Code) {
		p.Fatalf("the exit code is not among %v: %v", want, &cluster.ExitError{Result: ran})
	} else if ran.Code != exitDone {
		ct.Check(p, ct.Want("a failure leaves the folder as it was", maps.Equal(before, p.filesOf(who)), true))
		return
	}
	for name := range before {
		if (held.number > v.number || held.revoked[who]) && v.files[name] == "" { // these may stay: it goes back, or has no key to check them by
			ct.Check(p, os.RemoveAll(filepath.Join(p.dir, who, "reel", name)))
		}
	}
	v.signed[who], p.holds[who] = true, v
	ct.Check(p, ct.Want("the folder has the version's files", maps.Equal(v.files, p.filesOf(who)), true))
}

func (v *version) idOrZero() string {
	if v == nil {
		return baton.DeliveryID{}.String()
	}
	return v.id
}

// look waits until the sender's and the deputy's status of each version is the model's. A failed download may put off an end for half an hour.
func (p *seriesPlay) look() {
	p.Helper()
	p.settle()
	time.Sleep(5 * time.Second) // in which a release that is not due would show
	for _, v := range p.series {
		ct.Eventually(p, time.Hour, func() error {
			err := p.compare(v, sender)
			if err == nil && p.manages(v) {
				err = p.compare(v, p.deputy)
			}
			if err != nil {
				time.Sleep(10 * time.Second)
			}
			return err
		})
	}
	ct.Check(p, p.compareDeputysList())
}

func (p *seriesPlay) compare(v *version, viewer string) error {
	got, err := cluster.Last[baton.Status](p.User(viewer).JSON(p.Context(), "status", v.id))
	if err != nil {
		return err
	}
	said := []string{fmt.Sprint(got.State, " ", got.Released, got.OnlyLent, got.ChangesOnly), fmt.Sprint(got.Replaces, got.ReplacedBy, got.BorrowsFrom)}
	want := []string{fmt.Sprint(v.state(), " ", v.released, v.ended() && !v.released, v.changesOnly), strings.Join([]string{v.replaces.idOrZero(), v.replacedBy.idOrZero(), v.lender.idOrZero()}, " ")}
	for _, r := range got.Recipients {
		said = append(said, fmt.Sprint(cmp.Or(r.Name, viewer), " ", r.Revoked, r.State == baton.Complete, r.HasVersion, r.AddedBy.Member != ""))
	}
	for _, r := range got.Others {
		said = append(said, fmt.Sprint(cmp.Or(r.Name, viewer), " ", r.HasVersion))
	}
	for _, who := range members {
		latest := p.latestSeen(viewer, v, who)
		if v.replaces == nil && v.replacedBy == nil {
			latest = 0
		}
		if revoked, named := v.revoked[who]; named {
			want = append(want, fmt.Sprint(who, " ", revoked, v.signed[who], latest, v.deputys[who]))
		} else if latest > 0 {
			want = append(want, fmt.Sprint(who, " ", latest))
		}
	}
	if !v.ended() && !v.uploading {
		said, want = append(said, string(got.Custody)), append(want, "safe")
	}
	return ct.Want(fmt.Sprint("version ", v.number, " to ", viewer), sorted(said), sorted(want))
}
