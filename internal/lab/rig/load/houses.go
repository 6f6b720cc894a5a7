package load

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"time"

	"baton/internal/home"
	"baton/internal/lab/cluster"
	"baton/internal/lab/rig/history"
)

// The names of a job's houses.
const linkHouse, teamHouse = "the link", "the team"

// drawHouses makes a job for a team of two, who both receive, and for a link that two new homes race for.
func (t Traffic) drawHouses(random *rand.Rand, index int) *job {
	j := t.draw(random, 0)
	j.edit, j.target, j.keep, j.to = "", "", 0, nil
	if index%2 == 1 {
		j.keep = briefly
	}
	for _, at := range random.Perm(len(t.Users)) {
		if user := t.Users[at]; user != j.from && len(j.to) < 2 {
			j.to, j.turns[user] = append(j.to, user), t.turn(random, j, j.send.at)
		}
	}
	for i := range 2 {
		guest := fmt.Sprintf("guest-%d-of-%d", i, index)
		j.guests, j.turns[guest] = append(j.guests, guest), t.turn(random, j, j.send.at)
	}
	return j
}

// houses returns whom the history is to take as j's recipients, and who acts for each.
func (j *job) houses() (to []string, actors map[string][]string) {
	if j.guests == nil {
		return j.to, nil
	}
	return []string{linkHouse, teamHouse}, map[string][]string{linkHouse: j.guests, teamHouse: j.to}
}

func (j *job) toFlags() []string {
	if j.guests == nil {
		return []string{"--to", strings.Join(j.to, ",")}
	}
	return []string{"--to-link", linkHouse, "--to-any", teamHouse + "=" + strings.Join(j.to, ",")}
}

func (r *Run) guestHomes() map[string]*cluster.User {
	guests := map[string]*cluster.User{}
	for _, j := range r.jobs {
		for _, name := range j.guests {
			guests[name] = r.guestHome(name)
		}
	}
	return guests
}

func (r *Run) guestHome(name string) *cluster.User {
	guest := *r.Homes[0]
	guest.ID, guest.Home = "", filepath.Join(cmp.Or(r.Guests, r.Dir), name)
	return &guest
}

// race has guest receive d by link, and then look at its record.
func (r *Run) race(ctx context.Context, d *delivery, guest, link string) {
	out := filepath.Join(r.Out, d.id[:16]+"-"+guest)
	c, _ := r.receiveCall(d, guest, out, d.job.limitFlags()...)
	c.Args[2] = link
	noteTree := c.Then
	c.Then = func(done *history.Command) {
		noteTree(done)
		if h, err := home.Peek(c.As.Home); err == nil {
			done.Key = h.ID().String()
		}
	}
	r.insist(ctx, c, d.job.turns[guest].kills, time.Time{})
	r.look(ctx, d, guest)
	r.fail(os.RemoveAll(out))
}

// Links returns every link that a local sender was given.
func (r *Run) Links() []string {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.issued
}
