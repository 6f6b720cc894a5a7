package autosend

// People and hooks wipe a card that is called sent. So that has one meaning: a fresh glance shows the stamp whose
// bytes are in a delivery, and that delivery is delivered, or in custody for someone and not known to be lost.

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"baton/internal/core/delivery"
	"baton/internal/core/fault"
	"baton/internal/core/placement"
	"baton/internal/core/printable"
	"baton/internal/core/record"
	"baton/internal/files/source"
	"baton/internal/home/memo"
	"baton/internal/role/account"
	"baton/internal/system/progress"
)

const (
	// lostState is the standing of a delivery in custody, of which the relays are known to lack a part.
	lostState record.State = "lost"
	// desertedState is that of one whose recipients are all revoked.
	desertedState record.State = "revoked for everyone"
	// freshFor is how long a handoff's own count of the copies stands.
	freshFor = time.Minute
	// confirmedAtOnce is how many deliveries a list asks about at the same time.
	confirmedAtOnce = 16
)

var errOtherCard = errors.New("the card has changed since, or is another one")

func isDeserted(r *record.Record) bool {
	return r.State == record.InCustody && !slices.ContainsFunc(r.Recipients, func(to record.Recipient) bool { return !to.Revoked })
}

// standing returns a delivery's state, or [desertedState], or [lostState] if it is to count the copies.
func standing(ctx context.Context, user *account.Account, id delivery.ID, count bool) (record.State, error) {
	known, err := user.Read(ctx, id, "")
	switch {
	case err != nil:
		return "", err
	case isDeserted(known):
		return desertedState, nil
	case known.State != record.InCustody || !count:
		return known.State, nil
	}
	viewer, err := user.Viewer()
	if err == nil && user.Judged(ctx, viewer.Status(known)).Custody == placement.Lost {
		return lostState, nil
	}
	return known.State, err
}

// choice returns how the last run took its glances.
func (l *ledger) choice(advance func()) source.GlanceOptions {
	return source.GlanceOptions{Options: source.Options{Exclude: stringsOf(l.cover.Exclude), Symlinks: l.cover.Symlinks, Home: l.home.Root(), Standing: true, Advance: advance}}
}

// isAsSent reports whether a card is there, and has not changed since it was settled.
func (l *ledger) isAsSent(ctx context.Context, n cardNote, advance func()) bool {
	now, err := glanceAt(ctx, l.pathOf(n), l.choice(advance))
	return err == nil && now.Stamp == n.Stamp
}

// CheckSent fails unless each card that is in the folder now is sent. It is for the end of a run with Once, when
// the hooks have finished with the folder.
func CheckSent(ctx context.Context, config Config) error {
	cards, err := patiently(ctx, &config, config.Dir, func(ctx context.Context, advance func()) ([]Card, error) {
		cards, err := survey(ctx, config.Account.Home, config.Dir, advance)
		if err == nil {
			err = Confirm(ctx, config.Account.Reporting(progress.From(ctx)), cards)
		}
		return cards, err
	})
	for _, c := range cards {
		if c.State != StateSent {
			err = errors.Join(err, fault.Later.Errorf("%s: %s", printable.Text(filepath.Base(c.Path)), cmp.Or(c.Why, "it has come or changed during the run")))
		}
	}
	return err
}

// Confirm asks the network about the cards that are sent, and corrects the state of those that no longer are.
func Confirm(ctx context.Context, user *account.Account, cards []Card) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(confirmedAtOnce)
	for i, c := range cards {
		if c.State != StateSent || c.arrived {
			continue
		}
		group.Go(func() error {
			state, err := standing(ctx, user, c.Delivery, true)
			if err != nil {
				return err
			} else if user.Progress.Advance(0); !isGood(state) {
				cards[i].State, cards[i].Why = StateWaiting, "its delivery is "+string(state)
			}
			return nil
		})
	}
	return group.Wait()
}

// CheckHandoff says why a hook must not hear now that the card at path went as a delivery. If its error is of the
// class [fault.Later], it can't tell yet. gone means that the path has no card.
func CheckHandoff(ctx context.Context, config Config, path string, id delivery.ID, at time.Time) (gone bool, _ error) {
	return patiently(ctx, &config, path, func(ctx context.Context, advance func()) (bool, error) {
		user := config.Account.Reporting(progress.From(ctx))
		if state, err := standing(ctx, user, id, time.Since(at).Abs() > freshFor); err != nil {
			return false, err
		} else if !isGood(state) {
			return false, fmt.Errorf("the delivery is %s by now", state)
		}
		l, err := readLedger(user.Home, keyOf(filepath.Dir(path)))
		if err != nil {
			return false, err
		}
		choice, n := l.choice(advance), l.get(filepath.Base(path))
		before, err := glanceAt(ctx, path, choice)
		switch b := n.Begun; {
		case err != nil && isAbsent(path, err), err == nil && before.Empty:
			return true, nil
		case err == nil && (n.Delivery == id && n.Stamp == before.Stamp || b != nil && b.Delivery == id && b.Stamp == before.Stamp):
			return false, nil
		}
		defer config.Account.Progress.Busy()() // this may read the whole card
		err = checkNothingNew(ctx, user, path, id, choice.Options)
		if after, _ := glanceAt(ctx, path, choice); after.Entries < before.Entries || err != nil && isAbsent(path, err) {
			return false, errMoved // as when another hook is wiping it
		} else if after.Stamp != before.Stamp {
			return false, errOtherCard
		}
		return false, err
	})
}

// checkNothingNew fails if a card has something that a delivery lacks. A part of its files can't be compared by bytes.
func checkNothingNew(ctx context.Context, user *account.Account, path string, id delivery.ID, opts source.Options) error {
	files, err := source.Scan(ctx, path, opts)
	if err != nil {
		return err
	}
	defer files.Close()
	f, then := facts{now: entriesOf(files.Listing()), excluded: files.LeavesOut}, entriesOf(memo.Files(user.Home, id))
	news, cut := f.compare(then)
	has := !news && len(f.now.beyond(then)) == 0
	if !news && cut.Err("") == nil {
		if has, err = isIntact(ctx, user, path, id); err != nil {
			return err
		}
	}
	if !has {
		return errOtherCard
	}
	return nil
}
