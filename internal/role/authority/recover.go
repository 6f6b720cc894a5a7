package authority

import (
	"bytes"
	"context"
	"crypto/rand"
	"encoding/hex"
	"errors"
	"io/fs"
	"maps"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"baton/internal/connect/transport"
	"baton/internal/core/fault"
	"baton/internal/core/identity"
	"baton/internal/core/network"
	"baton/internal/core/wire"
	"baton/internal/remote/quorum"
	"baton/internal/system/disk"
	"baton/internal/system/progress"
)

// partsAtOnce is how many parts are read at once, to hide the round trips of a long path.
const partsAtOnce = 8

// mostAsked is the most invites and seats that are asked for by serial. Beyond that, most of them may be unused,
// and the whole roll is probably smaller.
const mostAsked = 32 * wire.MaxSerials

// mostLabelled is the most members that come in one reply. A folder with more invites and seats reads the roll in parts.
const mostLabelled = 4 * wire.MaxSerials

// A roll is what the record says of the invites that are spent or withdrawn, by serial.
type roll map[string]wire.Joined

// RecoverNotes takes up the newest epoch, and brings the notes into line with all the record's joins
// and withdrawals. It returns how many notes that changed. It can't learn of invites that are unused.
func (a *Authority) RecoverNotes(ctx context.Context) (changed int, err error) {
	var readings []reading
	for part := range math.MaxUint8 + 1 {
		readings = append(readings, func(ctx context.Context, records *quorum.Client) ([]wire.Joined, error) {
			return records.Joined(ctx, wire.MemberPart(part))
		})
	}
	if err := a.readRoll(ctx, readings); err != nil {
		return 0, err
	}
	a.whole = true
	return a.repairNotes(true)
}

// Consult is like [Authority.RecoverNotes], for the members with some labels, and the invites that pick then returns.
// The original folder asks only for those, so that the cost does not follow the network's age.
func (a *Authority) Consult(ctx context.Context, labels []wire.Label, pick func() ([]Issued, error)) error {
	a.roll, a.read, a.whole = nil, map[network.Serial]bool{}, false
	if a.isOriginal() {
		if err := a.noteLabelled(ctx, labels); err != nil {
			return err
		}
	}
	for {
		notes, err := pick()
		unread := a.unread(notes...)
		if err != nil || !a.isOriginal() || len(unread) > mostAsked {
			_, err := a.RecoverNotes(ctx)
			return err
		}
		if len(unread) == 0 { // also of what a newer epoch has added
			_, err := a.repairNotes(false)
			return err
		}
		var readings []reading
		for serials := range slices.Chunk(unread, wire.MaxSerials) {
			readings = append(readings, func(ctx context.Context, records *quorum.Client) ([]wire.Joined, error) {
				return records.JoinedBy(ctx, serials)
			})
		}
		if err := a.readRoll(ctx, readings); err != nil {
			return err
		}
		for _, serial := range unread {
			a.read[serial] = true
		}
	}
}

// ConsultAll is like [Authority.Consult], for every invite, also those of which the folder has lost or never had a note.
func (a *Authority) ConsultAll(ctx context.Context) error {
	if notes, err := a.Invites(); err != nil || len(a.unread(notes...)) > mostLabelled {
		_, err := a.RecoverNotes(ctx)
		return err
	}
	return a.Consult(ctx, []wire.Label{wire.Elsewhere}, a.Invites)
}

// noteLabelled adds the notes that are missing of the members with some labels.
func (a *Authority) noteLabelled(ctx context.Context, labels []wire.Label) error {
	var readings []reading
	for _, label := range labels {
		readings = append(readings, func(ctx context.Context, records *quorum.Client) ([]wire.Joined, error) {
			return records.JoinedWith(ctx, label)
		})
	}
	if err := a.readRoll(ctx, readings); err != nil {
		return err
	}
	_, err := a.repairNotes(true)
	return err
}

// LabelsOf returns those of the members whom [Authority.Find] may find by a name.
func LabelsOf(which string) []wire.Label {
	labels := []wire.Label{wire.Named(which)}
	if at := strings.LastIndex(which, "#"); at >= 0 { // a seat of a group
		labels = append(labels, wire.Named(which[:at]))
	}
	return labels
}

// originPath names a file with the place in which the folder was made. No backup has it.
func (a *Authority) originPath() string { return filepath.Join(a.Dir, invitesDir, "origin") }

func (a *Authority) place() []byte {
	path, _ := filepath.Abs(a.Dir)
	path, _ = filepath.EvalSymlinks(path) // an empty one matches no origin
	host, _ := os.Hostname()
	return []byte(host + ":" + path)
}

func (a *Authority) markOriginal() error { return a.writePlace(a.originPath()) }

// writePlace notes in a file where the folder is.
func (a *Authority) writePlace(path string) error {
	if err := disk.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return fault.Local.Wrap(err)
	}
	return fault.Local.Wrap(disk.WriteFile(path, a.place(), 0o600))
}

// isOriginal reports whether the folder is the one that the network was made in. Any other
// may lack the note of an invite that is spent only later.
func (a *Authority) isOriginal() bool { return a.hasPlace(a.originPath()) }

// hasPlace reports whether [Authority.writePlace] has written a file where the folder is now.
func (a *Authority) hasPlace(path string) bool {
	origin, _ := disk.ReadFile(path)
	return len(origin) > 0 && bytes.Equal(origin, a.place())
}

// MarkRestored notes that the folder may be an old copy.
func (a *Authority) MarkRestored() error {
	if err := os.Remove(a.originPath()); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return fault.Local.Wrap(err)
	}
	return fault.Local.Wrap(disk.WriteFile(filepath.Join(a.Dir, staleFile), nil, 0o644))
}

// unread returns the invites and seats of some notes, of which the roll knows nothing yet.
func (a *Authority) unread(notes ...Issued) []network.Serial {
	if a.whole {
		return nil
	}
	serials := map[network.Serial]bool{}
	for _, note := range notes {
		serials[parseSerial(note.Serial)] = true
		for i := range note.Count {
			serials[note.Shared().Seat(note.First+i)] = true
		}
	}
	return slices.DeleteFunc(slices.Collect(maps.Keys(serials)), func(serial network.Serial) bool { return a.read[serial] })
}

// A reading gets some of the roll.
type reading func(context.Context, *quorum.Client) ([]wire.Joined, error)

// readRoll adds to the roll, and takes up the newest epoch.
func (a *Authority) readRoll(ctx context.Context, readings []reading) error {
	if a.roll == nil {
		a.roll = roll{}
	}
	asker, asked := a.Key, a.Network
	client := transport.NewUserClient(asker, new(transport.Line), asked)
	defer client.Close()
	records := quorum.New(a.Network, asker, client)
	var mu sync.Mutex
	group, asking := errgroup.WithContext(ctx)
	group.SetLimit(partsAtOnce)
	for _, read := range readings {
		group.Go(func() error {
			members, err := read(asking, records)
			if err != nil {
				return err
			}
			progress.From(ctx).Advance(0)
			mu.Lock()
			defer mu.Unlock()
			for _, j := range members {
				a.roll[hex.EncodeToString(j.Serial[:])] = j
			}
			return nil
		})
	}
	err := group.Wait()
	if a.choose() == nil && (a.Key != asker || err != nil && a.Network != asked) { // otherwise the record nodes have said why a key won't do
		return a.readRoll(ctx, readings)
	}
	return err
}

// repairNotes stores what the roll changes in the notes that were asked for, and with add the notes that are missing.
func (a *Authority) repairNotes(add bool) (changed int, _ error) {
	notes, err := a.Invites()
	if err != nil {
		return 0, err
	}
	stored := map[string]Issued{}
	for _, note := range notes {
		stored[note.Serial] = note
	}
	for _, note := range a.recovered(notes, add) {
		if note != stored[note.Serial] {
			if err := a.Note(note); err != nil {
				return changed, err
			}
			changed++
		}
	}
	return changed, nil
}

// recovered returns the notes as the roll has them.
func (a *Authority) recovered(notes []Issued, add bool) (all []Issued) {
	bySerial := map[string]Issued{}
	for _, note := range notes {
		bySerial[note.Serial] = note
	}
	for serial, j := range a.roll {
		spent := inviteOf(j)
		if !j.Spent() {
			continue
		}
		if seat, ok := bySerial[serial]; ok && spent.Count > 1 && seat.Name == spent.Name {
			seat.Name = network.SeatName(seat.Name, j.Seat) // so that the name means the whole invite
			bySerial[serial] = seat
		}
		known, ok := bySerial[spent.Serial]
		if !ok && !add || ok && known.Role != "" && known.admitted(j) {
			continue
		} else if ok && known.Role != "" { // a restored invite key has given the seat twice
			if j.Seats > 1 && slices.ContainsFunc(slices.Collect(maps.Values(bySerial)), func(n Issued) bool { return n.Seats == spent.Seats && n.admitted(j) }) {
				continue // both invites have members, and a note each
			}
			var other network.Serial
			rand.Read(other[:])
			known.Serial = hex.EncodeToString(other[:])
			bySerial[known.Serial] = known
		}
		bySerial[spent.Serial] = spent
	}
	for _, key := range a.inviteKeys() {
		if _, noted := bySerial[key.Serial]; !noted && a.roll[key.Serial].Withdrawn {
			bySerial[key.Serial] = key
		}
	}
	for _, note := range bySerial {
		if len(a.unread(note)) == 0 {
			note = a.roll.mark(note, a.isVoid(note))
		}
		all = append(all, note)
	}
	return all
}

// inviteOf returns the note of the whole invite by which a member came.
func inviteOf(j wire.Joined) Issued {
	note := Issued{
		Format: inviteFormat, Serial: hex.EncodeToString(j.Serial[:]), Role: j.Role, Name: j.Name, Region: j.Region, Quota: j.Quota,
		Time: time.Now().UTC(),
	}
	if j.Expires != 0 {
		note.Expires = time.Unix(j.Expires, 0).UTC()
	}
	if j.Seats > 0 {
		note.Seats = Seats{hex.EncodeToString(j.Family[:]), j.First, j.Seats}
		note.Serial = note.listed()
	}
	return note
}

// admitted reports whether a member in one of n's seats came by n. An invite key admits all in its seats.
func (n Issued) admitted(j wire.Joined) bool {
	if n.Serial == n.Family || n.Count == 0 {
		return true
	}
	sameName := j.Name == "" || n.Name == j.Name || n.Name == network.SeatName(j.Name, j.Seat)
	return sameName && n.Role == j.Role && (n.Expires.IsZero() || n.Expires.Unix() == j.Expires)
}

// open returns the numbers of n's seats that are neither withdrawn, nor taken by another invite's member.
func (r roll) open(n Issued) (seats []int) {
	for i := range n.Count {
		if j := r[n.Seat(i)]; !j.Withdrawn && (!j.Spent() || n.admitted(j)) {
			seats = append(seats, n.First+i)
		}
	}
	return seats
}

// stillAllows reports whether n is an invite of the key, and within its present limits as far as the note tells.
func (a *Authority) stillAllows(key network.Inviter, n Issued) bool {
	if key.Serial != n.Shared() || n.Name != "" && n.Name != key.Scope(n.Name) {
		return false
	}
	terms := network.Invite{
		Issuer: key.Key, Inviter: key.Name, Serial: key.Serial, First: n.First, Seats: n.Count,
		Role: n.Role, Volunteer: n.Name, Region: n.Region, Quota: n.Quota, Expires: n.Expires.Unix(),
	}
	return n.Role == "" || a.Network.MayInvite(terms) && a.Network.MayPlace(terms)
}

// isVoid reports whether an invite's key has since been replaced or removed, or given limits that the invite exceeds.
// One that is allowed again has a new serial.
func (a *Authority) isVoid(n Issued) bool {
	hasFamily := func(net *network.Network) bool {
		return slices.ContainsFunc(net.Draft().Inviters, func(i network.Inviter) bool { return i.Serial == n.Shared() })
	}
	if n.Count > 0 && a.Network.Ever(hasFamily) {
		return n.Serial != n.Family && !slices.ContainsFunc(a.Network.Draft().Inviters, func(i network.Inviter) bool { return a.stillAllows(i, n) })
	}
	return n.Issuer != identity.ID{} && n.Issuer != a.Network.Root()
}

// mark returns n as withdrawn or closed if the record has it so, as closed if it is void and has room, and otherwise as neither.
func (r roll) mark(n Issued, void bool) Issued {
	if n.Count == 0 {
		n.Withdrawn = r[n.Serial].Withdrawn
		n.Closed = void && !n.Withdrawn && !r[n.Serial].Spent()
		return n
	}
	free, ended := 0, 0
	for i := range n.Count {
		if j := r[n.Seat(i)]; !j.Spent() && j.Withdrawn {
			ended++
		} else if !j.Spent() {
			free++
		}
	}
	n.Withdrawn = len(r.open(n)) == 0
	n.Closed = !n.Withdrawn && (r[n.Serial].Withdrawn || free == 0 && ended > 0 || void && free > 0)
	return n
}

// OpenSeats returns the numbers of the seats that a withdrawal of n has yet to end, as of [Authority.Consult].
func (a *Authority) OpenSeats(n Issued) []int { return a.roll.open(n) }

// Relays returns the serials of the relays that have joined by n, and are not withdrawn.
func (a *Authority) Relays(n Issued) (serials []network.Serial) {
	if j := a.roll[n.Serial]; n.Count == 0 && j.Role == network.Relay && !j.Withdrawn {
		return []network.Serial{j.Serial}
	}
	for _, seat := range a.roll.open(n) {
		if j := a.roll[n.Seat(seat-n.First)]; j.Spent() && j.Role == network.Relay {
			serials = append(serials, j.Serial)
		}
	}
	return serials
}

// complete returns the one serial of the roll that begins with start, or else start.
func (r roll) complete(start string) string {
	found := slices.DeleteFunc(slices.Collect(maps.Keys(r)), func(serial string) bool { return !strings.HasPrefix(serial, start) })
	if len(found) != 1 {
		return start
	}
	return found[0]
}

// unnoted returns the invite or the seat with a whole serial, if the record has a member of it.
func (r roll) unnoted(serial string) (Issued, bool) {
	if j := r[serial]; j.Spent() {
		seat := inviteOf(j)
		if seat.Count > 1 {
			seat.Serial, seat.Name, seat.Seats = serial, network.SeatName(seat.Name, j.Seat), Seats{seat.Family, j.Seat, 1}
		}
		return seat, true
	}
	for _, j := range r {
		if whole := inviteOf(j); j.Spent() && whole.Serial == serial {
			return whole, true
		}
	}
	return Issued{}, false
}
