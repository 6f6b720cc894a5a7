package account

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"baton/internal/core/delivery"
	"baton/internal/core/fault"
	"baton/internal/core/identity"
	"baton/internal/core/record"
	"baton/internal/core/statement"
	"baton/internal/remote/quorum"
	"baton/internal/role/sender"
	"baton/internal/system/progress"
)

// A Deputy is a member who manages the user's deliveries.
type Deputy struct {
	Party
	Since     time.Time // by the user's clock
	Withdrawn bool      // she has no valid invite left, and so can do nothing
	Removing  bool      // her rights have ended, but an edit that she had begun may yet take effect
}

// An Addition is a recipient whom a deputy has named, and who is not revoked, in a delivery that the relays hold.
type Addition struct {
	Delivery  delivery.ID
	Recipient Recipient
}

func (a *Account) deputations(ctx context.Context, member identity.ID) (map[identity.ID]record.Deputation, error) {
	return progress.Await(ctx, a.Progress, func() (map[identity.ID]record.Deputation, error) { return a.Records.Deputations(ctx, member) })
}

func (a *Account) user(ctx context.Context, id identity.ID) (quorum.User, error) {
	return progress.Await(ctx, a.Progress, func() (quorum.User, error) { return a.Records.User(ctx, id) })
}

// Deputies returns the user's deputies, in the order in which they were named, with those whose removal has not ended.
func (a *Account) Deputies(ctx context.Context) ([]Deputy, error) {
	all, err := a.deputations(ctx, a.Home.ID())
	if err != nil {
		return nil, err
	}
	deputies := []Deputy{}
	for _, id := range slices.SortedFunc(maps.Keys(all), identity.Compare) {
		if all[id].Removed && !all[id].Unsettled() {
			continue
		}
		deputy, err := a.describeDeputy(ctx, id, all[id].Time)
		if err != nil {
			return nil, err
		}
		deputy.Removing = all[id].Removed
		deputies = append(deputies, deputy)
	}
	slices.SortStableFunc(deputies, func(a, b Deputy) int { return a.Since.Compare(b.Since) })
	return deputies, nil
}

func (a *Account) describeDeputy(ctx context.Context, id identity.ID, since int64) (Deputy, error) {
	contacts, err := a.Home.Contacts()
	if err != nil {
		return Deputy{}, err
	}
	user, err := a.user(ctx, id)
	deputy := Deputy{Party{ID: id, Name: contacts.NameOf(id)}, record.Claimed(since), fault.NotFound.Has(err), false}
	if deputy.Withdrawn {
		return deputy, nil
	} else if user.Member != nil {
		deputy.Member = user.Member.Name.Text
	}
	return deputy, err
}

// oneColleague returns the person whom who stands for.
func (a *Account) oneColleague(who string) (identity.ID, error) {
	people, err := a.Home.People([]string{who})
	switch {
	case a.Home.Guest():
		err = fault.WithHint(errors.New("this home has not joined the network, and can have no deputies"), "ask the network's operator for an invite, and run `baton join`")
	case err != nil:
	case len(people) != 1:
		err = fault.Usage.Errorf("name one deputy at a time, by a contact's name or an id")
	case people[0] == a.Home.ID():
		err = fault.Usage.Errorf("you can't be your own deputy")
	default:
		return people[0], nil
	}
	return identity.ID{}, err
}

// depute puts the next deputation on record, and returns the one that then counts.
func (a *Account) depute(ctx context.Context, word statement.Deputation) (record.Deputation, error) {
	word.Member = a.Home.Member.Unnamed()
	if err := a.Progress.Retry(ctx, func() error { return a.Records.Depute(ctx, word) }); err != nil {
		return record.Deputation{}, err
	}
	now, err := a.deputations(ctx, a.Home.ID())
	if err == nil && now[word.Deputy].Removed != word.Removed {
		err = fault.WithHint(errors.New("another command changed that deputy at the same time"), "see `baton deputy list`, and run this again if it is still what you want")
	}
	return now[word.Deputy], err
}

// AddDeputy makes a member the user's deputy, for the live deliveries and all later ones. Repeating it is harmless.
// It first ends her unsettled removal, and so may fail with an [*UndecidedError].
func (a *Account) AddDeputy(ctx context.Context, who string) (Deputy, error) {
	id, err := a.oneColleague(who)
	if err != nil {
		return Deputy{}, err
	}
	all, err := a.deputations(ctx, a.Home.ID())
	if err != nil {
		return Deputy{}, err
	}
	user, err := a.user(ctx, id)
	if fault.NotFound.Has(err) {
		return Deputy{}, fault.Usage.Errorf("a deputy must be a member, but %s", err.Error())
	} else if err != nil {
		return Deputy{}, err
	}
	last := all[id]
	if last.Removed && last.EverNamed() {
		if last, err = a.closeRemoval(ctx, last); err != nil {
			return Deputy{}, err
		}
	}
	word := last.Next(id, false, a.Now(ctx))
	if _, err := a.depute(ctx, word); err != nil {
		return Deputy{}, err
	}
	if err := a.appointEverywhere(ctx, user); err != nil {
		return Deputy{}, err
	}
	return a.describeDeputy(ctx, id, word.Time)
}

// closeRemoval settles a removal, and returns it with a date that follows her appointments to the live deliveries.
func (a *Account) closeRemoval(ctx context.Context, removal record.Deputation) (record.Deputation, error) {
	live, err := a.liveSent(ctx)
	if err != nil {
		return removal, err
	} else if removal, err = a.settle(ctx, removal, live); err != nil {
		return removal, err
	}
	appointments, err := onEach(ctx, a, live, func(ctx context.Context, id delivery.ID) ([]time.Time, error) {
		known, err := a.Read(ctx, id, "")
		if err != nil || !known.Appointed(removal.Deputy) {
			return nil, err
		}
		deputy, _ := known.Deputy(removal.Deputy)
		return []time.Time{deputy.Since}, nil
	})
	for _, appointed := range appointments {
		removal = removal.After(appointed)
	}
	return removal, err
}

// appointEverywhere appoints a deputy to the live deliveries, later versions first. So once she can revoke someone
// in one version, she sees every correction to which she must carry that over.
func (a *Account) appointEverywhere(ctx context.Context, deputy quorum.User) error {
	live, err := a.liveSent(ctx)
	if err != nil {
		return err
	}
	waves := map[int][]Status{}
	for _, s := range live {
		wave := s.Version
		if s.State == record.Uploading { // it may not have declared its version yet
			wave = math.MaxInt
		}
		waves[wave] = append(waves[wave], s)
	}
	var patches []*record.Record
	for _, wave := range slices.Backward(slices.Sorted(maps.Keys(waves))) {
		appointed, err := onEach(ctx, a, waves[wave], func(ctx context.Context, id delivery.ID) ([]*record.Record, error) {
			known, err := a.Read(ctx, id, "")
			if err != nil || known.Cancelled {
				return nil, err
			} else if err = a.appoint(ctx, known, deputy); known.Patch() == nil {
				return nil, err
			}
			return []*record.Record{known}, err
		})
		if err != nil {
			return err
		}
		patches = append(patches, appointed...)
	}
	for _, known := range patches {
		if err := a.unlessRefused(known.ID, a.Editor().AppointToBase(ctx, known.Patch(), deputy)); err != nil {
			return err
		}
	}
	return nil
}

func (a *Account) appoint(ctx context.Context, known *record.Record, deputy quorum.User) error {
	switch {
	case known.Appointed(deputy.Card().ID()):
		return nil
	case !sender.TakesDeputies(known.Admitted):
		a.Progress.Warn(fmt.Sprintf("delivery %s is of format 1, which has no deputies", known.ID.Short()))
		return nil
	}
	return a.unlessRefused(known.ID, a.Editor().Appoint(ctx, known.Admitted, deputy))
}

// unlessRefused turns the refusal of an appointment into a warning.
func (a *Account) unlessRefused(id delivery.ID, err error) error {
	if errors.Is(err, quorum.ErrRefused) {
		a.Progress.Warn(fmt.Sprintf("delivery %s is not covered: %v", id.Short(), err))
		return nil
	}
	return err
}

// RemoveDeputy ends a deputy's rights. It returns whom she has named in the live deliveries, since those stay named.
// It signs a removal even for someone who is no deputy, since a stopped command may have told one node that she is.
// It fails with an [*UndecidedError] while an edit that she had begun may yet take effect.
func (a *Account) RemoveDeputy(ctx context.Context, who string) (Party, []Addition, error) {
	id, err := a.oneColleague(who)
	if err != nil {
		return Party{}, nil, err
	}
	all, err := a.deputations(ctx, a.Home.ID())
	if err != nil {
		return Party{}, nil, err
	}
	removal, err := a.depute(ctx, all[id].Next(id, true, a.Now(ctx)))
	if err != nil {
		return Party{}, nil, err
	}
	live, err := a.liveSent(ctx)
	if err != nil {
		return Party{}, nil, err
	}
	_, unsettled := a.settle(ctx, removal, live)
	added, err := onEach(ctx, a, live, func(ctx context.Context, live delivery.ID) ([]Addition, error) { return a.additions(ctx, live, id) })
	err = cmp.Or(unsettled, err)
	if err != nil {
		for _, one := range added {
			a.Progress.Warn(fmt.Sprintf("the deputy has added %s to delivery %s, who stays until revoked", one.Recipient.ID, one.Delivery.Short()))
		}
		return Party{}, nil, err
	} else if !all[id].EverNamed() {
		return Party{}, nil, fault.WithHint(fault.Usage.Errorf("%s has never been your deputy", id), "`baton deputy list` shows who is")
	}
	former, err := a.describeDeputy(ctx, id, 0)
	return former.Party, added, err
}

// settle marks a removal as settled, unless an edit that the deputy had begun may yet change a live delivery. From then
// on, any edit of hers that a node shows as begun is harmless, or that node is lying.
func (a *Account) settle(ctx context.Context, removal record.Deputation, live []Status) (record.Deputation, error) {
	if removal.Settled {
		return removal, nil
	}
	edits, err := onEach(ctx, a, live, func(ctx context.Context, id delivery.ID) ([]BegunEdit, error) { return a.begun(ctx, id, removal) })
	if err != nil {
		return removal, err
	} else if len(edits) > 0 {
		return removal, fault.WithHint(&UndecidedError{edits}, "decide each with one of its commands, and run this again; an add or a revoke counts for later versions too")
	}
	word := removal.Next(removal.Deputy, true, record.Claimed(removal.Time))
	word.Time, word.Settled = removal.Time, true // so that it outranks no later command
	return a.depute(ctx, word)
}

// additions returns whom a deputy has named in a delivery, or in an earlier version from which it has inherited them.
func (a *Account) additions(ctx context.Context, id delivery.ID, deputy identity.ID) (added []Addition, _ error) {
	viewer, err := a.Viewer()
	if err != nil {
		return nil, err
	}
	known, err := a.Read(ctx, id, "")
	if err != nil || known.Cancelled {
		return nil, err
	}
	versions, err := a.Series(ctx, known)
	if err != nil {
		return nil, err
	}
	hers := sender.Series(versions).AddedBy(deputy, known)
	viewer.Status(known).eachPerson(func(r *Recipient) {
		if slices.Contains(hers, r.ID) && !r.Revoked {
			added = append(added, Addition{id, *r})
		}
	})
	return added, nil
}

// liveSent returns the deliveries that the user has sent as a member, and that are not released.
func (a *Account) liveSent(ctx context.Context) ([]Status, error) {
	all, err := a.Deliveries(ctx)
	return slices.DeleteFunc(all, func(s Status) bool { return s.From != a.Home.ID() || s.Released || s.Request != (Origin{}) }), err
}

// onEach runs work on each delivery, and joins the results in their order.
func onEach[T any](ctx context.Context, a *Account, all []Status, work func(context.Context, delivery.ID) ([]T, error)) ([]T, error) {
	results := make([][]T, len(all))
	var group errgroup.Group // one delivery's failure must not leave the others undone
	group.SetLimit(parallelReads)
	for i, s := range all {
		group.Go(func() (err error) {
			defer a.Progress.Advance(0)
			results[i], err = work(ctx, s.Delivery)
			return err
		})
	}
	err := group.Wait()
	return slices.Concat(results...), err
}

// Manages reports whether the viewer is the sender of s, or a deputy for it.
func (v Viewer) Manages(s Status) bool { return s.From == v.ID || s.AsDeputy }

// deputyParty names one of r's deputies. It is zero for any other id.
func (v Viewer) deputyParty(r *record.Record, id identity.ID) Party {
	deputy, appointed := r.Deputy(id)
	if !appointed {
		return Party{}
	}
	return Party{id, v.Contacts.NameOf(id), deputy.Member}
}
