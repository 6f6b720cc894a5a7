package checker

import (
	"slices"

	"baton/internal/lab/rig/history"
)

// houseOf returns the link or team for which user acts in j, or "".
func (j *job) houseOf(user string) string {
	for house, actors := range j.Houses {
		if slices.Contains(actors, user) {
			return house
		}
	}
	return ""
}

// noteOwners finds those who got a package through a link.
func (c *checker) noteOwners() {
	for _, cmd := range c.commands {
		j := c.jobs[cmd.Job]
		if j != nil && cmd.Key != "" && cmd.Verb == history.Receive && (cmd.Code == 0 || cmd.Tree != "") {
			if house := j.houseOf(cmd.User); !slices.Contains(j.owners[house], owner{cmd.User, cmd.Key}) {
				j.owners[house] = append(j.owners[house], owner{cmd.User, cmd.Key})
			}
		}
	}
}

// An owner is a home that has received by link.
type owner struct{ user, key string }

// isRival reports whether user has j's link, and another home got the package by it.
func (j *job) isRival(user string) bool {
	owners := j.owners[j.houseOf(user)]
	return len(owners) > 0 && !slices.ContainsFunc(owners, func(o owner) bool { return o.user == user })
}

// asHouse returns cmd as its user's link or team ran it. So every other rule takes a house for one recipient.
func (j *job) asHouse(cmd command) command {
	if house := j.houseOf(cmd.User); house != "" {
		renamed := *cmd.Command
		renamed.User, cmd.Command = house, &renamed
	}
	return cmd
}

// byHouse returns line with the names of j's links and teams as their ids.
func (j *job) byHouse(line history.Result) history.Result {
	line.Recipients = slices.Clone(line.Recipients)
	for i, recipient := range line.Recipients {
		if j.Houses[recipient.Name] != nil {
			line.Recipients[i].ID = recipient.Name
		}
	}
	return line
}

// checkLinks wants one home to get anything by a link, and every read to show that home's key.
func (c *checker) checkLinks(d *delivery) {
	for house, owners := range d.owners {
		c.Counts["links used"]++
		if len(owners) > 1 {
			c.broke(Link, "%q of %.12s has served %d homes: %v", house, d.id, len(owners), owners)
			continue
		}
		for _, r := range d.reads {
			if line := r.line(house); line.Owner != owners[0].key && (line.Owner != "" || line.Collected) {
				c.broke(Link, "%s shows %.12q as the owner of %q, which %.12s has used", r.command, line.Owner, house, owners[0].key)
			}
		}
	}
	for _, cmd := range d.rivals {
		if cmd.Code == 0 {
			c.broke(Link, "%s, which lost the link, was shown the record", cmd)
		} else if cmd.Verb == history.Receive && cmd.Code == exitNotFound {
			c.Counts[Raced]++
		}
	}
}

// tooLate reports whether cmd may find no delivery because another has acted for its house.
func (d *delivery) tooLate(cmd command) bool {
	return d.isRival(cmd.User) || cmd.Verb == history.Receive && d.houseOf(cmd.User) != "" && d.releasable().Before(cmd.end)
}
