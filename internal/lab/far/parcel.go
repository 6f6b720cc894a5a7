package far

import (
	"context"
	"strings"
	"syscall"
	"time"

	"baton/internal/lab/cluster"
	"baton/internal/lab/rig/hosted"
	"baton/internal/lab/sample"
)

// A parcel is one delivery. Its first user sends, and the others receive.
type parcel struct {
	ports    []*port
	people   []*hosted.Person
	path     string
	given    bool            // the source is not the run's own
	manifest sample.Manifest // on the sender's machine
	delivery string          // "" until it is handed off
}

// prepare has the users join, and writes the source.
func (p *parcel) prepare(ctx context.Context, network *hosted.Network, bytes int64, seed uint64) error {
	p.people = make([]*hosted.Person, len(p.ports))
	err := hosted.Each(len(p.ports), func(user int) (err error) {
		p.people[user], err = network.Join(ctx, p.ports[user].Host)
		return err
	})
	if err != nil || p.ports[0].Remote {
		return err
	}
	if !p.given {
		if err := sample.File(p.path, bytes, seed); err != nil {
			return err
		}
	}
	p.manifest, err = sample.Describe(p.path)
	return err
}

// recipients returns what --to takes.
func (p *parcel) recipients() string {
	var ids []string
	for _, recipient := range p.people[1:] {
		ids = append(ids, recipient.ID)
	}
	return strings.Join(ids, ",")
}

// within runs a user's command. One that takes too long is ended with its stacks in its log.
func within(ctx context.Context, who *hosted.Person, limit time.Duration, args ...string) (_ cluster.Result, _ cluster.Transfer, failure string) {
	process := who.Start(ctx, append([]string{"--json"}, args...)...)
	overdue := time.AfterFunc(limit, func() { _ = process.Signal(syscall.SIGQUIT) }) // it may have ended just now
	result := process.Wait()
	done, err := cluster.Last[cluster.Transfer](result)
	if !overdue.Stop() {
		failure = "it ran out of time"
	} else if err != nil {
		failure = err.Error()
	}
	return result, done, failure
}
