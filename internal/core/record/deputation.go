package record

import (
	"cmp"
	"slices"
	"time"

	"baton/internal/core/delivery"
	"baton/internal/core/digest"
	"baton/internal/core/fault"
	"baton/internal/core/identity"
	"baton/internal/core/network"
	"baton/internal/core/signed"
	"baton/internal/core/statement"
)

// MaxDeputations bounds the deputies that one member names, with those who are removed.
const MaxDeputations = 200

// A Deputation is the latest statement about one deputy of one member. Of two such statements, the same one wins
// in whatever order they arrive. A Deputation with no Deputy comes from the operator, and its Member stands for an
// invite.
type Deputation struct {
	Signed           signed.Message
	Member, Deputy   identity.ID
	Time             int64
	Removed, Settled bool
	Turns            []int64
}

// ReadDeputation decodes a [statement.Deputation] or a [statement.Voiding], and checks no signature.
func ReadDeputation(m signed.Message) (Deputation, error) {
	if voiding, err := signed.Decode[statement.Voiding](m); err == nil {
		return Deputation{Signed: m, Member: standIn(voiding.Invite), Removed: true}, nil
	}
	body, err := signed.Decode[statement.Deputation](m)
	return Deputation{m, m.Author.ID(), body.Deputy, body.Time, body.Removed, body.Settled, body.Turns}, err
}

// OpenDeputation is like [ReadDeputation], but also verifies the message.
func OpenDeputation(net *network.Network, m signed.Message) (Deputation, error) {
	d, err := ReadDeputation(m)
	if err := cmp.Or(err, m.Verify(net.ID)); err != nil {
		return d, err
	}
	if m.Kind == (statement.Voiding{}).Kind() {
		if !net.Ever(func(n *network.Network) bool { return n.Root() == m.Author.ID() }) {
			return d, fault.Integrity.Errorf("only the network's key can void a member's deputies")
		}
		return d, nil
	}
	if d.Voids() || d.Deputy == d.Member || Claimed(d.Time).IsZero() || len(m.Body) > maxInviteBytes {
		return d, fault.Integrity.Errorf("a deputation needs another member and a date, and an invite of at most %d bytes", maxInviteBytes)
	}
	body, _ := signed.Decode[statement.Deputation](m) // it was decoded above
	_, err = body.Member.Check(net, d.Member, network.User)
	return d, err
}

// DeputationKey returns the key under which record nodes store and merge a deputation.
func DeputationKey(member, deputy identity.ID) digest.Hash {
	return digest.Sum("deputation", member[:], deputy[:])
}

func standIn(invite network.Serial) identity.ID {
	return identity.ID(digest.Sum("voided invite", invite[:]))
}

// DeadCancel returns the stand-in that commit f6dab36 removed as it would a deputy, to say that her cancellation of one
// delivery lacks a quorum. It is only read.
func DeadCancel(deputy identity.ID, id delivery.ID) identity.ID {
	return identity.ID(digest.Sum("dead cancel", deputy[:], id[:]))
}

// VoidingKey is like [DeputationKey], for the voiding of an invite's deputies.
func VoidingKey(invite network.Serial) digest.Hash {
	return DeputationKey(standIn(invite), identity.ID{})
}

// Key returns d's [DeputationKey].
func (d Deputation) Key() digest.Hash { return DeputationKey(d.Member, d.Deputy) }

// Voids reports whether d is the operator's [statement.Voiding], which ends all deputies of an invite's member.
func (d Deputation) Voids() bool { return d.Deputy == identity.ID{} }

// Outranks reports whether d replaces another deputation with the same key. If their times are equal, a removal
// wins, and after that a settled deputation wins.
func (d Deputation) Outranks(other Deputation) bool {
	if d.Time == other.Time && d.Removed != other.Removed {
		return d.Removed
	} else if d.Time == other.Time && d.Settled != other.Settled {
		return d.Settled
	}
	return cmp.Or(cmp.Compare(d.Time, other.Time), digest.Compare(d.Signed.Hash(), other.Signed.Hash())) > 0
}

// EverNamed reports whether d, which may be zero, is about someone who has been a deputy. She has not if her
// history is a single removal.
func (d Deputation) EverNamed() bool { return d.Time != 0 && (!d.Removed || len(d.Turns) != 1) }

// maxTurns bounds the history in one deputation.
const maxTurns = 1000

// Next returns a statement that outranks d. d is zero if there has been no deputation yet. The caller adds its membership.
func (d Deputation) Next(deputy identity.ID, removed bool, now time.Time) statement.Deputation {
	if d.Time != 0 && len(d.Turns) == 0 { // the history is optional
		d.Turns = []int64{d.Time}
	}
	word := statement.Deputation{Deputy: deputy, Time: max(now.UnixMilli(), d.Time+1), Removed: removed, Turns: d.Turns, Settled: removed && d.Settled}
	if len(d.Turns) == 0 || d.Removed != removed {
		word.Turns = append(slices.Clone(d.Turns[max(0, len(d.Turns)+1-maxTurns):]), word.Time)
	}
	return word
}

// After returns the removal d, dated later than an appointment that seems to follow it. Clocks may differ, and a send
// may appoint her just as she is removed. Once she is named again, only the dates show that she was removed since.
func (d Deputation) After(appointed time.Time) Deputation {
	if len(d.Turns) == 0 {
		d.Turns = []int64{d.Time}
	}
	d.Turns = slices.Clone(d.Turns)
	last := &d.Turns[len(d.Turns)-1]
	*last = max(*last, appointed.UnixMilli()+1)
	d.Time = max(d.Time, *last)
	return d
}

// A Turn is a naming or a removal of a deputy.
type Turn struct {
	Time    time.Time
	Removed bool
}

// TurnsSince returns the deputy's removals and namings since an appointment, beginning with a removal. A removal
// that is still in force is always included, whatever the clocks say.
func (d Deputation) TurnsSince(appointed time.Time) (turns []Turn) {
	for i, at := range d.Turns {
		later := len(d.Turns) - 1 - i
		turn := Turn{Claimed(at), d.Removed == (later%2 == 0)}
		if len(turns) > 0 || turn.Removed && (later == 0 || turn.Time.After(appointed)) {
			turns = append(turns, turn)
		}
	}
	return turns
}

// Unsettled reports whether d is a removal whose deputy may still hold the votes for an edit. She can't be named again
// until it is settled.
func (d Deputation) Unsettled() bool { return d.Removed && !d.Settled && d.EverNamed() }

// EndedCancel reports whether a removal since an appointment has been settled. The deputy has only one possible
// statement to cancel that delivery, and votes stay valid. So from then on no node votes for it, or heeds its own vote.
func (d Deputation) EndedCancel(appointed time.Time) bool {
	return d.Removed && d.Settled || len(d.TurnsSince(appointed)) > 1
}
