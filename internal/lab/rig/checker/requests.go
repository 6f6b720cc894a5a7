package checker

import (
	"slices"

	"baton/internal/lab/rig/history"
)

func (c command) aboutRequest() bool {
	return slices.Contains([]string{history.Request, history.Upload, history.Retract, history.Collect}, c.Verb)
}

// allowedForRequest leaves it to [checker.checkRequest] whether a refusal had a cause.
func (c command) allowedForRequest() bool {
	return c.Verb == history.Upload && c.Code == exitNotFound || c.Verb == history.Request && c.Code == exitLater ||
		c.Verb == history.Retract && (c.Code == exitLater || c.Code == exitOther)
}

func (c *checker) checkRequests() {
	links := map[string]map[string][]command{}
	for _, cmd := range c.commands {
		if !cmd.aboutRequest() {
			continue
		} else if links[cmd.Target] == nil {
			links[cmd.Target] = map[string][]command{}
		}
		links[cmd.Target][cmd.Verb] = append(links[cmd.Target][cmd.Verb], cmd)
	}
	for name, runs := range links {
		c.checkRequest(name, runs)
	}
}

// checkRequest wants an upload link to give exactly one delivery, which arrives whole, unless it is revoked.
// It gives none if its revocation succeeded with no word of a handoff.
func (c *checker) checkRequest(name string, runs map[string][]command) {
	handed := map[string]bool{}
	for _, cmd := range runs[history.Upload] {
		if cmd.Code == 0 && len(cmd.Results) > 0 {
			handed[cmd.Results[0].Delivery] = true
		}
	}
	c.Counts[Requested] += len(handed)
	if len(handed) > 1 || len(handed) == 0 && len(runs[history.Retract]) == 0 {
		c.broke(Link, "the upload link for %s gave %d deliveries", name, len(handed))
	}
	for _, cmd := range runs[history.Retract] {
		switch clean := cmd.Code == 0 && len(cmd.Results) > 0 && !cmd.Results[0].Closing; {
		case clean && len(handed) > 0:
			c.broke(Link, "the upload link for %s gave a delivery, though %s had ended it", name, cmd)
		case clean:
			c.Counts["upload links revoked in time"]++
		case cmd.Code == exitOther && len(handed) == 0:
			c.broke(Link, "%s failed, though the upload link for %s gave no delivery: %s", cmd, name, cmd.Stderr)
		}
	}
	for _, cmd := range runs[history.Collect] {
		if cmd.Code == 0 && !slices.ContainsFunc(runs[history.Request], func(asked command) bool { return asked.Tree == cmd.Tree }) {
			c.broke(WrongByte, "%s got other files than were sent by the upload link for %s", cmd, name)
		}
	}
}
