package spent

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	"baton/internal/lab/rig/timed"
	"baton/internal/lab/workload"
)

// bulk is the share of the users after which the long tail begins.
const bulk = 0.9

var users = []Role{Sender, Recipient}

type page struct{ strings.Builder }

// table begins one in Markdown. Here and in row, a bar divides the cells.
func (p *page) table(title, header string) {
	fmt.Fprintf(p, "\n### %s\n\n| %s |\n%s|\n", title, header, strings.Repeat("|---", strings.Count(header, "|")+1))
}

func (p *page) row(format string, args ...any) { fmt.Fprintf(p, "| "+format+" |\n", args...) }

// Table returns where the time went, in Markdown. It explains so many of the last users of each role at most.
func (r *Run) Table(last int) string {
	var p page
	if len(r.of(Sender)) == 0 {
		return ""
	}
	r.writeLimit(&p)
	r.writePhases(&p)
	r.writeRequests(&p)
	r.writeCauses(&p)
	r.writeUse(&p)
	r.writeLast(&p, last)
	r.writeCounters(&p)
	return p.String()
}

func (r *Run) of(wanted ...Role) []Process {
	if wanted[0] == holders {
		return r.holders()
	}
	return slices.DeleteFunc(slices.Clone(r.Processes), func(p Process) bool { return !slices.Contains(wanted, p.Role) })
}

func each[T any](all []T, value func(T) float64) (values []float64) {
	for _, one := range all {
		values = append(values, value(one))
	}
	return values
}

func quantile[T any](all []T, share float64, value func(T) float64) float64 {
	return workload.Quantile(each(all, value), share)
}

// spread returns three cells: the median, the 90th percentile and the most.
func spread(format string, values []float64) string {
	return fmt.Sprintf(format+" | "+format+" | "+format, workload.Quantile(values, 0.5), workload.Quantile(values, bulk), workload.Quantile(values, 1))
}

func began(p Process) float64   { return p.Trip.Began }
func ended(p Process) float64   { return p.Trip.End }
func waited(p Process) float64  { return p.Trip.End - p.Trip.Began }
func stretch(p Process) float64 { return waited(p) / p.Trip.Needs }

func (r *Run) floorOf(p Process) Floor {
	if i := slices.IndexFunc(r.Floors, func(f Floor) bool { return f.Machine == p.Machine }); i >= 0 {
		return r.Floors[i]
	}
	return Floor{Cores: 1, Write: math.Inf(1), Read: math.Inf(1), Core: math.Inf(1)}
}

// needs returns what a user's package takes on its line, on its disk and on all its cores.
func (r *Run) needs(p Process) []float64 {
	f, bytes := r.floorOf(p), float64(p.Trip.Bytes)
	disk := f.Write
	if p.Role == Sender {
		disk = f.Read
	}
	return []float64{p.Trip.Needs, bytes / disk, bytes / f.Core / float64(f.Cores)}
}

func (r *Run) limitOf(p Process) float64 { return slices.Max(r.needs(p)) }

// limit returns when the last user would end, if each began as early as it may and took its own limit.
func (r *Run) limit() (end float64) {
	handoff := map[int]float64{}
	for _, p := range r.of(Sender) {
		handoff[p.Trip.Delivery] = p.Trip.Due + r.limitOf(p)
		end = max(end, handoff[p.Trip.Delivery])
	}
	for _, p := range r.of(Recipient) {
		end = max(end, max(p.Trip.Due, handoff[p.Trip.Delivery])+r.limitOf(p))
	}
	return end
}

func (r *Run) writeLimit(p *page) {
	p.table("Time and limit", "Who | Count | Failed | Took, s: half | 90% | last | Limit, s | Over the limit: half | 90% | last | The line needs | The disk | The cores | Plain TCP fills")
	for _, role := range users {
		all := r.of(role)
		if len(all) == 0 {
			continue
		}
		need := func(i int) float64 { return quantile(all, 0.5, func(p Process) float64 { return r.needs(p)[i] }) }
		failed, plain := len(slices.DeleteFunc(slices.Clone(all), func(p Process) bool { return !p.Trip.Failed })), "not tried"
		if tried := r.Plain[role]; len(tried) > 0 {
			plain = fmt.Sprintf("%.0f%%", 100*workload.Quantile(tried, 0.5))
		}
		p.row("%s | %d | %d | %s | %.1f | %s | %.1f | %.1f | %.1f | %s", role, len(all), failed, spread("%.1f", each(all, waited)), quantile(all, 0.5, r.limitOf),
			spread("%.3f", each(all, func(p Process) float64 { return waited(p) / r.limitOf(p) })), need(0), need(1), need(2), plain)
	}
	end := quantile(r.of(users...), 1, ended)
	faults, _ := slices.BinarySearch(r.Faults, end)
	fmt.Fprintf(p, "\nThe whole of `%s` took **%.1f s, and the limit is %.1f s: %.2f times**. It met %d faults on %d machines.\n", r.Name, end, r.limit(), end/r.limit(), faults, len(r.Floors))
	p.WriteString("A user's limit is the longest of what its package needs on its line, on its machine's disk and on its cores; the table has the medians.\n" +
		"The whole's limit has each recipient begin at its sender's limit, or when it is due.\n")
	wanted, uplink := sum(r.of(Recipient), func(p Process) float64 { return float64(p.Trip.Bytes) }), func(p Process) float64 { return p.Up }
	relays := r.of(Reachable, OutboundOnly)
	fmt.Fprintf(p, "It leaves the relays out. What the recipients want takes %.1f s on the uplinks of all %d, and %.1f s on those of the %d holders.\n",
		wanted/sum(relays, uplink), len(relays), wanted/sum(r.holders(), uplink), len(r.holders()))
	floors := func(value func(Floor) float64) string {
		return fmt.Sprintf("%.0f (%.0f to %.0f)", quantile(r.Floors, 0.5, value)/1e6, quantile(r.Floors, 0, value)/1e6, quantile(r.Floors, 1, value)/1e6)
	}
	fmt.Fprintf(p, "Just before, in MB/s, the machines wrote %s and read %s, and one core encrypted and hashed %s.\n",
		floors(func(f Floor) float64 { return f.Write }), floors(func(f Floor) float64 { return f.Read }), floors(func(f Floor) float64 { return f.Core }))
}

func (r *Run) writePhases(p *page) {
	p.table("Phases", "Who | Phase | Seen in | Finished at, s: half | 90% | last | Tail | Lasted, s: half | 90% | longest")
	row := func(who Role, name string, ends, lasts []float64) {
		if len(ends) > 0 {
			p.row("%s | %s | %d | %s | %.1f | %s", who, name, len(ends), spread("%.1f", ends), slices.Max(ends)-workload.Quantile(ends, bulk), spread("%.1f", lasts))
		}
	}
	for _, role := range users {
		starts, ends, lasts := map[string][]float64{}, map[string][]float64{}, map[string][]float64{}
		for _, user := range r.of(role) {
			for _, phase := range user.phases() {
				ends[phase.name], lasts[phase.name] = append(ends[phase.name], phase.end), append(lasts[phase.name], phase.lasts)
				starts[phase.name] = append(starts[phase.name], phase.start-user.Trip.Began)
			}
		}
		for _, name := range slices.SortedFunc(maps.Keys(ends), func(a, b string) int {
			return cmp.Compare(workload.Quantile(starts[a], 0.5), workload.Quantile(starts[b], 0.5))
		}) {
			row(role, name, ends[name], lasts[name])
		}
		row(role, "**all**", each(r.of(role), ended), each(r.of(role), waited))
	}
	var ends, lasts []float64
	for _, holder := range r.holders() {
		ends, lasts = append(ends, slices.Max(holder.Stored)), append(lasts, slices.Max(holder.Stored)-slices.Min(holder.Stored))
	}
	row(holders, "storing lots, from the first to the last", ends, lasts)
}

// holders stands for the relays that had stored a lot by the last handoff.
const holders Role = "holders"

// holders returns those, each with only these lots.
func (r *Run) holders() (all []Process) {
	handoff := quantile(r.of(Sender), 1, ended)
	for _, relay := range r.of(Reachable, OutboundOnly) {
		if relay.Stored = slices.DeleteFunc(slices.Clone(relay.Stored), func(at float64) bool { return at > handoff }); len(relay.Stored) > 0 {
			all = append(all, relay)
		}
	}
	return all
}

func sum[T any](all []T, value func(T) float64) (total float64) {
	for _, one := range all {
		total += value(one)
	}
	return total
}

func (r *Run) writeRequests(p *page) {
	p.table("Single requests and jobs", "Who | What | Count | Typical | Slowest 1% | Slowest | Seconds in all, for each process")
	short := func(d time.Duration) string {
		return d.Round(time.Duration(math.Pow10(int(math.Log10(float64(max(d, 10)))) - 1))).String()
	}
	for _, group := range []struct {
		who   Role
		roles []Role
	}{{Sender, users[:1]}, {Recipient, users[1:]}, {"relays", []Role{Reachable, OutboundOnly}}} {
		all, times := r.of(group.roles...), timed.Times{}
		for _, process := range all {
			times.Add(process.Times)
		}
		for _, kind := range slices.Sorted(maps.Keys(times)) {
			// Jobs that take no time are left out.
			if h := times[kind]; h.Longest > 50*time.Millisecond || !strings.HasPrefix(kind, "job") {
				p.row("%s | %s | %d | %s | %s | %s | %.1f", group.who, kind, h.Count, short(h.Quantile(0.5)), short(h.Quantile(0.99)), short(h.Longest), h.Sum.Seconds()/float64(len(all)))
			}
		}
	}
}

func (r *Run) writeCauses(p *page) {
	p.table("The users' time, until 90% of them had finished", "Who | Sending | Computing | On disk | Waiting | Waiting, by phase")
	for _, role := range users {
		all, until := causes{}, quantile(r.of(role), bulk, ended)
		for _, user := range r.of(role) {
			all.add(user.causes(until))
		}
		percent := func(cause string) float64 { return 100 * all.sum(cause) / all.sum("") }
		var waits []string
		for _, cause := range all.ranked() {
			if phase, waited := strings.CutPrefix(cause, waiting); waited && percent(cause) >= 0.05 {
				waits = append(waits, fmt.Sprintf("%s %.1f%%", phase, 100*all[cause]/all.sum("")))
			}
		}
		if len(all) > 0 {
			p.row("%s | %.1f%% | %.1f%% | %.1f%% | %.1f%% | %s", role, percent(sending), percent(computing), percent(onDisk), percent(waiting), strings.Join(waits, "; "))
		}
	}
	p.WriteString("\nEach second counts as sending for the share of the line that it filled. The rest goes to the disk as far as the kernel held a thread up.\n" +
		"What remains is computing if the machine's cores were 90% busy, or the process worked beside an idle line, and else waiting.\n")
}

func (r *Run) writeUse(p *page) {
	p.table("What was in use, in the same time", "While | Who | Uplink | Downlink | Line over 90% | Line under 5%: waiting for work | Cores | Waiting for a core | A thread on disk | Machine's cores | Connections: median | most")
	for _, during := range users {
		from, until := quantile(r.of(during), 0, began), quantile(r.of(during), bulk, ended)
		for _, role := range []Role{during, Reachable, OutboundOnly, holders, Record} {
			var seconds, up, down, canUp, canDown, full, idle, cpu, queued, disk, busy float64
			var conns []float64
			for _, process := range r.of(role) {
				for _, s := range process.Samples {
					if middle := s.End - s.Seconds/2; !(from <= middle && middle <= until) {
						continue
					}
					seconds, cpu, queued, disk, busy = seconds+s.Seconds, cpu+s.CPU, queued+s.Queued, disk+s.OnDisk*s.Seconds, busy+s.Busy*s.Seconds
					up, down, canUp, canDown = up+float64(s.Sent), down+float64(s.Received), canUp+process.Up*s.Seconds, canDown+process.Down*s.Seconds
					if conns = append(conns, float64(s.Conns)); process.lineUse(s) > 0.9 {
						full += s.Seconds
					} else if process.lineUse(s) < 0.05 {
						idle += s.Seconds
					}
				}
			}
			if seconds > 0 {
				p.row("%s work | %s | %.1f%% | %.1f%% | %.1f%% | %.1f%% | %.3f | %.3f | %.1f%% | %.0f%% | %.0f | %.0f", during, role, 100*up/canUp, 100*down/canDown, 100*full/seconds,
					100*idle/seconds, cpu/seconds, queued/seconds, 100*disk/seconds, 100*busy/seconds, workload.Quantile(conns, 0.5), slices.Max(conns))
			}
		}
	}
}

func (r *Run) writeLast(p *page, most int) {
	p.table("Why the last were last", "Who | Region | Stretch | Seconds lost: to more bytes | computing | on disk | waiting | Most of all, against the median user | Ranges cut off | Its core and its disk, over the median | Cores withheld by its host")
	for _, role := range users {
		all := slices.SortedFunc(slices.Values(r.of(role)), func(a, b Process) int { return cmp.Compare(stretch(b), stretch(a)) })
		if len(all) == 0 {
			continue
		}
		median := all[len(all)/2]
		row := func(name string, user Process, against causes) {
			lost, beyond, floor := user.losses(), user.losses(), r.floorOf(user)
			for cause, seconds := range against {
				beyond[cause] -= seconds
			}
			var cutOff int64
			if h := user.Times[timed.CutOff]; h != nil {
				cutOff = h.Count
			}
			p.row("%s | %d | %.3f | %.1f | %.1f | %.1f | %.1f | %s, %+.1f s | %d | %.2f, %.2f | %.0f%%", name, user.Region, stretch(user), lost[sending], lost[computing], lost[onDisk], lost.sum(waiting),
				beyond.ranked()[0], beyond[beyond.ranked()[0]], cutOff,
				floor.Core/quantile(r.Floors, 0.5, func(f Floor) float64 { return f.Core }), floor.Write/quantile(r.Floors, 0.5, func(f Floor) float64 { return f.Write }),
				100*sum(user.Samples, func(s Sample) float64 { return s.Stolen * s.Seconds })/waited(user))
		}
		for _, user := range all[:min(most, len(all)-int(math.Ceil(bulk*float64(len(all)))))] {
			row(fmt.Sprintf("%s: %s", role, user.Host), user, median.losses())
		}
		row(fmt.Sprintf("%s: the median, against its need", role), median, nil)
	}
}

func (r *Run) writeCounters(p *page) {
	p.table("What the nodes counted meanwhile", "Metric | Rise, on all nodes")
	all := map[string]float64{}
	for _, node := range r.Processes {
		for name, rise := range node.Counters {
			all[name] += rise
		}
	}
	for _, name := range slices.Sorted(maps.Keys(all)) {
		p.row("`%s` | %.0f", name, all[name])
	}
}
