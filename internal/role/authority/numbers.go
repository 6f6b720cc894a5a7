package authority

// An invite key's members and a group's volunteers have numbered seats, and no seat may be given twice. Any folder may
// be an old copy, and the record learns of an invite only when it is used. So a folder marks an invite's last seat on
// the record before it hands the invite out, and begins the next invite after the last mark.
//
// A mark is the withdrawal of [network.Given], which ends nothing.

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"baton/internal/connect/transport"
	"baton/internal/core/digest"
	"baton/internal/core/fault"
	"baton/internal/core/network"
	"baton/internal/core/wire"
	"baton/internal/remote/quorum"
	"baton/internal/system/disk"
	"baton/internal/system/progress"
)

// Numbers reports whether an invite with terms takes numbered seats.
func (a *Authority) Numbers(terms network.Invite) bool {
	_, named := a.Network.Inviter(a.Key.ID())
	return named || terms.Apart
}

// InviteNumbered is like [Authority.Invite], and gives the seats after all that were given before.
func (a *Authority) InviteNumbered(ctx context.Context, terms network.Invite, name string) (network.Token, Issued, error) {
	unlock, err := lock(a.Dir, "`baton network invite`")
	if err != nil {
		return network.Token{}, Issued{}, err
	}
	defer unlock()
	inviter, named := a.Network.Inviter(a.Key.ID())
	if terms.First, err = a.afterNotes(name); err == nil {
		_, _, err = a.sign(terms, name) // wrong terms are refused offline too
	}
	if err != nil {
		return network.Token{}, Issued{}, err
	}
	client := transport.NewUserClient(a.Key, new(transport.Line), a.Network)
	defer client.Close()
	records := quorum.New(a.Network, a.Key, client)
	var seats numbering
	if named {
		seats, err = a.numberingOfKey(ctx, records, inviter, terms.First)
	} else {
		seats, err = a.numberingOfGroup(ctx, records, name)
	}
	if err != nil {
		return network.Token{}, Issued{}, err
	}
	terms.First = seats.next
	token, note, err := a.sign(terms, name)
	if err == nil && named && terms.Apart {
		err = checkNames(ctx, records, note)
	}
	if err == nil {
		err = seats.mark(note.First + note.Count - 1)
	}
	if err != nil {
		return network.Token{}, Issued{}, err
	}
	return token, note, a.Note(note)
}

// checkNames refuses an invite key's group if an earlier key of the same name has admitted one of its names. A
// volunteer's number is that of its seat, so going on with the earlier key's numbers would waste this key's places.
func checkNames(ctx context.Context, records *quorum.Client, invite Issued) error {
	members, err := records.JoinedWith(ctx, wire.Named(invite.Name))
	for _, j := range members {
		if j.Role == network.Relay && invite.First <= j.Seat && j.Seat < invite.First+invite.Count {
			return fault.WithHint(fault.Usage.Errorf("an earlier invite key has admitted a volunteer as %q", network.SeatName(invite.Name, j.Seat)), "give the group another name")
		}
	}
	return err
}

// A numbering has the first seat that is not given, and marks those up to last as given.
type numbering struct {
	next int
	mark func(last int) error
}

// numberingOfKey is for an invite key whose notes end before the seat next.
func (a *Authority) numberingOfKey(ctx context.Context, records *quorum.Client, inviter network.Inviter, next int) (numbering, error) {
	for first := next; first < inviter.Count; first += wire.SeatWindow {
		given, err := a.afterGiven(ctx, records, inviter, first)
		if errors.Is(err, quorum.ErrRefused) {
			return numbering{}, fault.Usage.Errorf("the invite key %q can't invite: %w", inviter.Name, err)
		} else if err != nil {
			return numbering{}, errUnknownSeats("places of the invite key", err)
		}
		next = max(next, given)
	}
	return numbering{next, func(last int) error {
		note := a.idleMarkPath(inviter.Serial.Seat(network.Given(last)))
		if err := a.writePlace(note); err != nil {
			return err
		}
		if err := records.WithdrawSeat(ctx, inviter.Serial, network.Given(last)); err != nil {
			return err
		}
		return fault.Local.Wrap(os.Remove(note))
	}}, nil
}

// idleMarkPath returns the note that a mark stands for no invite. A mark that failed may have reached some nodes, and
// would waste the key's places. Only the folder that made the note believes it.
func (a *Authority) idleMarkPath(mark network.Serial) string {
	name := digest.Sum("idle mark", fmt.Append(mark[:], disk.OriginOf(a.Dir)))
	return filepath.Join(a.Dir, invitesDir, name.String()+".idle")
}

// afterGiven is like [Authority.afterMarks], and also counts the seats that are taken or closed, since earlier releases set no marks.
func (a *Authority) afterGiven(ctx context.Context, records *quorum.Client, inviter network.Inviter, first int) (int, error) {
	next, err := a.afterMarks(ctx, records, inviter.Serial, first, network.Given)
	if err != nil {
		return 0, err
	}
	closed, err := a.afterMarks(ctx, records, inviter.Serial, first, network.Whole)
	if err != nil {
		return 0, err
	}
	next = max(next, closed)
	count := min(wire.SeatWindow, inviter.Count-first)
	free, err := records.FreeSeats(ctx, inviter.Serial, first, count)
	for seat := first; seat < first+count; seat++ {
		if !slices.Contains(free, seat) {
			next = max(next, seat+1)
		}
	}
	return next, err
}

// numberingOfGroup is for the root key. Each of its invites has another serial, so the marks go by the group's name.
// Every window up to the last mark has a mark, so the search ends at the first window without one.
func (a *Authority) numberingOfGroup(ctx context.Context, records *quorum.Client, group string) (numbering, error) {
	brief, cancel := context.WithTimeout(ctx, refreshTimeout)
	defer cancel()
	offline := a.noteLabelled(brief, []wire.Label{wire.Named(group)})
	noted, err := a.afterNotes(group)
	if err != nil {
		return numbering{}, err
	} else if offline != nil {
		if _, noOrigin := os.Stat(a.originPath()); noOrigin != nil { // a spare's folder, or a restored one
			return numbering{}, errUnknownSeats(fmt.Sprintf("names of the group %q", group), offline)
		}
		progress.From(ctx).Warn("the record nodes did not answer, so the volunteers are numbered by this folder's notes; if another copy of the folder gives the same name, only the first to use it can join")
		return numbering{noted, func(int) error { return nil }}, nil
	}
	hash := digest.Sum("group", []byte(group))
	family, marked := network.Serial(hash[:len(network.Serial{})]), 0
	for {
		next, err := a.afterMarks(ctx, records, family, marked, network.Given)
		if err != nil {
			return numbering{}, err
		} else if next <= marked {
			break
		}
		marked = next
	}
	return numbering{max(noted, marked), func(last int) error {
		for marked <= last {
			marked = min(marked+wire.SeatWindow, last+1)
			if err := records.WithdrawSeat(ctx, family, network.Given(marked-1)); err != nil {
				return err
			}
			progress.From(ctx).Advance(0)
		}
		return nil
	}}, nil
}

func errUnknownSeats(which string, err error) error {
	return fault.WithHint(fault.Later.Errorf("this folder may not know which %s are given: %w", which, err), "run this where the record nodes can be reached")
}

// afterNotes returns the seat after those that the folder has noted for a group, or for any invite of an invite key.
func (a *Authority) afterNotes(group string) (next int, _ error) {
	notes, err := a.Invites()
	for _, note := range notes {
		if a.Delegate || note.Name == group {
			next = max(next, note.First+note.Count)
		}
	}
	return next, err
}

// afterMarks returns the seat after the last mark in the [wire.SeatWindow] that begins at first, or 0 if it has none.
func (a *Authority) afterMarks(ctx context.Context, records *quorum.Client, family network.Serial, first int, index func(int) int) (next int, _ error) {
	serials := make([]network.Serial, wire.SeatWindow)
	for i := range serials {
		serials[i] = family.Seat(index(first + i))
	}
	marks, err := records.JoinedBy(ctx, serials)
	for _, mark := range marks {
		if !a.hasPlace(a.idleMarkPath(mark.Serial)) {
			next = max(next, first+slices.Index(serials, mark.Serial)+1)
		}
	}
	progress.From(ctx).Advance(0)
	return next, err
}
