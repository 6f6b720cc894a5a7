package record_test

import (
	"slices"
	"testing"
	"time"

	"baton/internal/core/identity"
	"baton/internal/core/record"
	"baton/internal/core/signed"
	"baton/internal/core/statement"
)

func (s scene) amend(seq int, expires, keep *time.Duration) signed.Message {
	return s.Sign(s.Sender.Key, statement.Amendment{Delivery: s.ID, Seq: seq, Expires: expires, Keep: keep})
}

func TestWhenAnAmendedDeliveryIsDue(t *testing.T) {
	const hour = time.Hour
	s := newScene(5, statement.Offer{Expires: 10 * hour, Keep: 2 * hour})
	abandon, handedOff := s.Net.Timers.Abandon, s.replicaState(s.after(), hour)
	delivered := handedOff.Merge(s.after(s.Complete(s.bob)), 3*hour)
	longer, shorter, keep := s.amend(9, new(30*hour), nil), s.amend(9, new(hour), nil), s.amend(9, nil, new(7*hour))
	checkDue(t, map[string]dueCase{
		"from the handoff, rounded up": {handedOff, 11*hour + time.Second, statement.Expired},
		"from the amendment":           {handedOff.Merge(s.after(shorter), 5*hour), 6*hour + time.Second, statement.Expired},
		"amended during the upload":    {s.replicaState(s.Set(shorter), 0).Merge(s.after(), 4*hour), 5*hour + time.Second, statement.Expired},
		"two under one number":         {handedOff.Merge(s.after(longer), 2*hour).Merge(s.after(keep), 4*hour), 32*hour + time.Second, statement.Expired},
		"the other of the two":         {delivered.Merge(s.after(longer, keep), 4*hour), 10 * hour, statement.Delivered},
		"an open term":                 {vote(t, handedOff, shorter, 2*hour), 2*hour + abandon, statement.Expired},
		"an open grace":                {vote(t, delivered, keep, 4*hour), 10 * hour, statement.Delivered},
		"a grace past the expiry":      {handedOff.Merge(s.after(s.Complete(s.bob)), 10*hour), 11*hour + time.Second, statement.Delivered},
		"a cancel in the grace":        {delivered.Merge(s.after(s.Cancel()), 4*hour), 0, statement.Delivered},
		"a second certificate":         {handedOff.Merge(s.after(s.Certify(s.RollCall(s.relays))), 4*hour), 11*hour + time.Second, statement.Expired},
		"an open recipient":            {vote(t, delivered, s.Name(s.carol), 4*hour), 11*hour + time.Second, statement.Expired},
		"an outdated open term":        {vote(t, handedOff, longer, 2*hour).Merge(s.after(s.amend(10, new(5*hour), nil)), 2*hour), 7*hour + time.Second, statement.Expired},
		"no expiry":                    {handedOff.Merge(s.after(s.amend(9, new(time.Duration(0)), nil)), 2*hour), record.Never, ""},
		"the longest expiry":           {handedOff.Merge(s.after(s.amend(9, new(record.Never), nil)), 2*hour), record.Never, ""},
		"everyone revoked":             {handedOff.Merge(s.after(s.Revoke(s.bob)), 2*hour), 11*hour + time.Second, statement.Expired},
	})
}

func TestARevokedRecipientsReceiptReleasesNothing(t *testing.T) {
	for _, format := range []statement.Format{statement.Format1, statement.Format2} {
		s := newScene(5, statement.Offer{Format: format})
		signedAnyway := []signed.Message{s.Revoke(s.bob), s.Collect(s.bob), s.Complete(s.bob)}
		checkDue(t, map[string]dueCase{
			"alone":                {s.replicaState(s.after(signedAnyway...), 1), record.Never, ""},
			"with another revoked": {s.replicaState(s.after(append(signedAnyway, s.Name(s.carol), s.Revoke(s.carol))...), 1), record.Never, ""},
			"with another signed":  {s.replicaState(s.after(append(signedAnyway, s.Name(s.carol), s.Complete(s.carol))...), 1), 1, statement.Delivered},
			"named again":          {s.replicaState(s.after(append(signedAnyway, s.Name(s.bob))...), 1), 1, statement.Delivered},
		})
	}
}

func TestADownloadHoldsOffTheExpiryForABoundedTime(t *testing.T) {
	const period = 24 * time.Hour
	s := newScene(5, statement.Offer{Expires: period})
	expiry, lease, last := period+time.Second, record.LeaseHeld(s.Net), period-time.Minute
	handedOff := s.replicaState(s.after(s.Name(s.carol)), 0)
	fetching := handedOff.Merge(s.after(s.Progress(s.bob, 1, 7)), last)
	endless := fetching
	for seq, now := 2, last; now < expiry+2*s.Net.Timers.Abandon; seq, now = seq+1, now+lease-1 {
		endless = endless.Merge(s.after(s.Progress(s.bob, seq, 7)), now)
	}
	revoked := handedOff.Merge(s.after(s.Name(s.carol), s.Collect(s.carol), s.Revoke(s.bob)), 1)
	checkDue(t, map[string]dueCase{
		"one under way":        {fetching, last + lease, statement.Expired},
		"one that has stalled": {handedOff.Merge(s.after(s.Progress(s.bob, 1, 7)), time.Hour), expiry, statement.Expired},
		"one beside a failure": {fetching.Merge(s.after(s.failed(2)), last), last + lease, statement.Expired},
		"one under a new term": {fetching.Merge(s.after(s.amend(9, new(time.Second), nil)), last), last + lease, statement.Expired},
		"one that has ended":   {fetching.Merge(s.after(s.Complete(s.bob)), last), last + lease, statement.Expired},
		"one that never ends":  {endless, expiry + s.Net.Timers.Abandon, statement.Expired},
		"one who is revoked":   {revoked.Merge(s.after(s.Progress(s.bob, 1, 7)), last), expiry, statement.Expired},
	})
}

func TestADownloadHoldsOffTheReleaseOfADeliveredOne(t *testing.T) {
	const now, again = time.Hour, statement.ProgressSteps
	s := newScene(5, statement.Offer{})
	lease, team, link := record.LeaseHeld(s.Net), statement.Recipients{Team: "team"}, s.User("link", 0)
	teamed := s.replicaState(s.after(s.NameAs(s.bob, team), s.NameAs(s.carol, team), s.Progress(s.carol, 1, 7)), now).Merge(s.after(s.Complete(s.bob)), now)
	south := s.NameAs(link, statement.Recipients{Link: "South"})
	twice := s.replicaState(s.after(s.Complete(s.bob), south, s.Progress(s.bob, 1, again)), now-1).Merge(s.after(south, s.Claim(link, s.bob, 1, true)), now)
	checkDue(t, map[string]dueCase{
		"a teammate's":                      {teamed, now + lease, statement.Delivered},
		"a teammate's who is then revoked":  {teamed.Merge(s.after(s.Revoke(s.carol)), now).Merge(s.after(s.NameAs(s.carol, team), s.Revoke(s.carol), s.Progress(s.carol, 2, 8)), now+1), now + lease, statement.Delivered},
		"a signer's, by a link":             {twice, now + lease, statement.Delivered},
		"one that began before the receipt": {twice.Merge(s.after(s.Sign(s.bob.Key, statement.Progress{Delivery: s.ID, Seq: 2, Step: 7, Mark: s.Root})), 2*now), 2*now + lease, statement.Delivered},
		"one that an earlier release ends":  {twice.Merge(s.after(s.Progress(s.bob, 2, again-1)), now), now + lease, statement.Delivered},
		"one learned with its receipt":      {s.replicaState(s.after(s.Progress(s.bob, 1, 7), s.Complete(s.bob)), now), now + lease, statement.Delivered},
		"a receipt with no progress":        {s.replicaState(s.after(s.Complete(s.bob)), now), now, statement.Delivered},
	})
}

func TestTheWaitForWithdrawnRecipients(t *testing.T) {
	const day = 24 * time.Hour
	s, kept := newScene(5, statement.Offer{}), newScene(5, statement.Offer{Keep: 5 * day})
	abandon, bob, team := s.Net.Timers.Abandon, []identity.ID{s.bob.ID()}, statement.Recipients{Team: "team"}
	carol, dana := s.Name(s.carol), s.User("dana", 0)
	both := s.replicaState(s.after(carol), 0).Excuse(bob, day)
	last := both.Merge(s.after(carol, s.Complete(s.carol)), 9*day)
	replaced := last.Merge(s.after(s.Revoke(s.bob)), 10*day)
	teamed := s.replicaState(s.after(s.NameAs(s.carol, team), s.NameAs(dana, team), s.Complete(dana), s.Revoke(dana)), 0)
	checkDue(t, map[string]dueCase{
		"beside a good one":           {both, record.Never, ""},
		"from the other's receipt":    {last, 9*day + abandon, statement.Expired},
		"from the other's revoking":   {both.Merge(s.after(s.Revoke(s.carol)), 9*day), 9*day + abandon, statement.Expired},
		"a longer grace":              {kept.replicaState(kept.after(), 0).Excuse([]identity.ID{kept.bob.ID()}, day), 6 * day, statement.Expired},
		"once it is revoked":          {replaced, 10*day + abandon, statement.Delivered},
		"once its new key has signed": {replaced.Merge(s.after(s.Name(dana), s.Complete(dana)), 11*day), 10*day + abandon, statement.Delivered},
		"beside a team's good one":    {teamed.Excuse(bob, day), record.Never, ""},
		"with all of a team":          {teamed.Excuse([]identity.ID{s.bob.ID(), s.carol.ID()}, day), day + abandon, statement.Expired},
	})
}

func TestARevokedSignerDeliversNothing(t *testing.T) {
	s := newScene(5, statement.Offer{})
	team := statement.Recipients{Team: "team"}
	alone := []signed.Message{s.Complete(s.bob), s.Revoke(s.bob)}
	teamed := []signed.Message{s.NameAs(s.bob, team), s.NameAs(s.carol, team), s.Complete(s.bob), s.Revoke(s.bob)}
	var asDelivered []signed.Message // as an earlier version voted when such a delivery expired
	for _, node := range s.Nodes[:4] {
		asDelivered = append(asDelivered, s.Sign(node, statement.ReleaseVote{Delivery: s.ID, Reason: statement.Delivered, Seen: s.Seq}))
	}
	for name, c := range map[string]struct {
		statements []signed.Message
		state      record.State
	}{
		"alone":         {alone, record.InCustody},
		"and cancelled": {append(alone, s.Cancel()), record.Cancelled},
		"in a team":     {teamed, record.InCustody},
		"and released":  {slices.Concat(teamed, asDelivered), record.Expired},
	} {
		r := s.after(c.statements...).Record()
		if carol, named := r.Recipient(s.carol.ID()); r.State != c.state || r.Recipients[0].State != record.Complete || named && !carol.Pending() {
			t.Errorf("%s: it is %s, its signer %s, and the teammate %s", name, r.State, r.Recipients[0].State, carol.State)
		}
	}
}

func TestTermsThatCameAfterTheReleaseDoNotCount(t *testing.T) {
	s := newScene(5, statement.Offer{Expires: time.Hour})
	longer := s.amend(9, new(30*time.Hour), nil)
	for name, c := range map[string]struct {
		seen []int
		want time.Duration
	}{
		"no voter had them":                {[]int{8, 8, 8, 8}, time.Hour},
		"a liar says that it had":          {[]int{8, 8, 8, 9}, time.Hour},
		"a liar and a laggard had not":     {[]int{8, 8, 9, 9}, 30 * time.Hour},
		"too few have voted to release it": {[]int{8, 8, 8}, 30 * time.Hour},
	} {
		statements := []signed.Message{longer}
		for i, seen := range c.seen {
			statements = append(statements, s.Sign(s.Nodes[i], statement.ReleaseVote{Delivery: s.ID, Reason: statement.Expired, Seen: seen}))
		}
		if got := s.after(statements...).Record().Expires; got != c.want {
			t.Errorf("%s: the term is %s, want %s", name, got, c.want)
		}
	}
}

// A sender may have gathered votes before the end, and write them afterwards.
func TestTheEndIsFinal(t *testing.T) {
	for _, format := range []statement.Format{statement.Format1, statement.Format2} {
		s := newScene(5, statement.Offer{Format: format})
		receipt := s.Complete(s.bob)
		var asDelivered []signed.Message
		for _, node := range s.Nodes[:4] {
			asDelivered = append(asDelivered, s.Sign(node, statement.ReleaseVote{Delivery: s.ID, Reason: statement.Delivered}))
		}
		for name, c := range map[string]struct {
			end, afterwards []signed.Message
			state           record.State
		}{
			"a cancel in the grace":        {[]signed.Message{receipt}, []signed.Message{s.Cancel()}, record.Delivered},
			"a naming after the release":   {append(asDelivered, receipt), []signed.Message{s.Name(s.carol), s.Cancel()}, record.Delivered},
			"a cancel after the expiry":    {s.releaseVotes(4), []signed.Message{s.Cancel()}, record.Expired},
			"a liar's vote after a cancel": {[]signed.Message{s.Cancel()}, s.releaseVotes(2), record.Cancelled},
		} {
			if before, after := s.after(c.end...).Record(), s.after(slices.Concat(c.end, c.afterwards)...).Record(); before.State != c.state || after.State != c.state {
				t.Errorf("format %d, %s: %s became %s, want %s", format, name, before.State, after.State, c.state)
			}
		}
	}
}

func TestOneDownloadEndsNoOthersLease(t *testing.T) {
	const now = time.Hour
	s := newScene(5, statement.Offer{})
	lease := record.LeaseHeld(s.Net)
	step := func(seq, step int) signed.Message { return s.Progress(s.bob, seq, step) }
	then := func(rs record.ReplicaState, statements ...signed.Message) record.ReplicaState {
		return rs.Merge(s.after(statements...), now)
	}
	hear := func(rs record.ReplicaState, from identity.ID, m signed.Message) record.ReplicaState {
		rs, _ = rs.Hear(from, s.Entries(m), now)
		return rs
	}
	slow, signs := s.replicaState(s.after(step(5, 7)), now-1), s.Complete(s.bob)
	replaced, again := then(slow, step(6, 7)), s.replicaState(s.after(signs, step(5, statement.ProgressSteps)), now-1)
	checkDue(t, map[string]dueCase{
		"a receipt alone":           {then(slow, signs), now - 1 + lease, statement.Delivered},
		"a step and a receipt":      {then(slow, step(6, 19), signs), now + lease, statement.Delivered},
		"its step was replaced":     {then(replaced, signs), now + lease, statement.Delivered},
		"it goes on":                {then(replaced, signs).Merge(s.after(step(7, 7)), 2*now), 2*now + lease, statement.Delivered},
		"its number was too low":    {then(hear(slow, s.bob.ID(), step(4, 7)), signs), now + lease, statement.Delivered},
		"too low, after a receipt":  {hear(again, s.bob.ID(), step(4, statement.ProgressSteps)), now + lease, statement.Delivered},
		"an old step, from another": {then(hear(slow, s.carol.ID(), step(4, 7)), signs), now - 1 + lease, statement.Delivered},
	})
}
