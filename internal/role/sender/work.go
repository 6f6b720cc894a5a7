package sender

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"baton/internal/core/codec"
	"baton/internal/core/delivery"
	"baton/internal/core/digest"
	"baton/internal/core/fault"
	"baton/internal/core/identity"
	"baton/internal/core/record"
	"baton/internal/core/statement"
	"baton/internal/files/source"
	"baton/internal/remote/quorum"
	"baton/internal/system/disk"
)

const workKind = "send"

// The kinds of key by which earlier versions named a journal.
const firstKind, secondKind = "send", "send 2"

// workKey names a send's journal. It is the same for two commands that send the same paths to the same people.
func (o *Options) workKey() string {
	what, to := o.pathsAndPeople()
	return digest.Sum("send 3", what, to).String()[:32]
}

// realKey is the workKey of the same send, with no link on the way to its paths.
func (o *Options) realKey() string {
	resolve := func(path string) string {
		resolved, err := disk.RealPath(path)
		if err != nil { // so the scan fails
			return path
		} else if name := filepath.Base(path); name != filepath.Base(resolved) { // under which it arrives
			return resolved + "\x00" + name
		}
		return resolved
	}
	direct := *o
	direct.Parts = nil
	for _, part := range o.Parts {
		direct.Parts = append(direct.Parts, resolve(part))
	}
	if len(o.Parts) == 0 {
		direct.Path = resolve(o.Path)
	}
	return direct.workKey()
}

// hasPathsOf reports whether the journal at key, whose attempt has a request, is of the command's paths, whomever it is for.
func (o *Options) hasPathsOf(key string, a *attempt) bool {
	then := *o
	then.To, then.Teams, then.ToLinks = a.Request.To.To, a.Request.To.Teams, a.Request.To.Links
	return a.RealKey == o.realKey() || a.RealKey == then.realKey() || key == then.workKey()
}

// earlierWorkKey is workKey for an earlier version, which counted the terms too.
func (o *Options) earlierWorkKey(kind string, terms statement.Offer) string {
	what, to := o.pathsAndPeople()
	if !terms.Holders.IsZero() {
		to = append(to, codec.Encode(terms.Holders)...)
	}
	return digest.Sum(kind, what, to, digest.Number(terms.Copies), digest.Number(terms.Expires), digest.Number(terms.Keep)).String()[:32]
}

func (o *Options) pathsAndPeople() (what, to []byte) {
	to = codec.Encode(slices.SortedFunc(slices.Values(o.To), identity.Compare))
	var houses []string
	for _, p := range (Addressees{Teams: o.Teams}).people() {
		houses = append(houses, p.team+","+p.id.String())
	}
	if houses = append(houses, o.ToLinks...); len(houses) > 0 {
		to = append(to, codec.Encode(slices.Sorted(slices.Values(houses)))...)
	}
	return []byte(strings.Join(append([]string{o.Path}, slices.Sorted(slices.Values(o.Parts))...), "\x00")), to
}

// locate sets the key of the command's journal, which may have been begun by another way to the same paths. It returns the
// command for each journal of an earlier version of baton: those with its terms, or if it has no other, those with any, the newest first.
func (o *Options) locate() (found []Options, _ error) {
	o.key = o.workKey()
	as := func(kind, key string) Options {
		then := *o
		if then.earlierKind, then.key = kind, key; kind == firstKind && o.Links == source.RefuseLinks {
			then.Links = source.KeepLinks
		}
		return then
	}
	for _, kind := range []string{firstKind, secondKind} {
		terms := statement.Offer{Copies: o.Copies, Holders: o.Holders, Expires: o.Expires, Keep: o.Keep}
		if kind == firstKind && o.KeepByDefault {
			terms.Keep = 0
		}
		key := o.earlierWorkKey(kind, terms)
		if a, err := readAttempt(o.Home.WorkPath(workKind, key)); err != nil {
			return nil, err
		} else if a != nil {
			found = append(found, as(kind, key))
		}
	}
	own, err := readAttempt(o.Home.WorkPath(workKind, o.key))
	named := cmp.Or(o.Resume, o.Edits)
	if own != nil && own.id() == named {
		return nil, nil
	}
	if beside, _ := o.journalsBeside(); len(beside) > 0 && err == nil { // an error stops the run that needs that journal
		o.key = beside[len(beside)-1].key
	}
	settled := own != nil || err != nil || len(found) > 0 // whoever opens it reports the error
	if settled && named == (delivery.ID{}) {
		return found, nil
	}
	return o.search(found, settled, as), nil
}

// search is the rest of locate, among all of the home's journals. If it is settled which one the command has, it looks only for that of Resume or Edits.
func (o *Options) search(found []Options, settled bool, as func(kind, key string) Options) []Options {
	named := cmp.Or(o.Resume, o.Edits)
	all, _ := o.journals() // one that can't be read is most likely of other files, and must not stop every send
	keys, direct := slices.SortedFunc(maps.Keys(all), func(a, b string) int { return cmp.Compare(all[b].terms().Time, all[a].terms().Time) }), o.realKey()
	for key, a := range all { // it may be beside another
		if a.id() == named && a.RealKey == direct && !slices.ContainsFunc(found, func(then Options) bool { return then.key == key }) {
			o.key = key
			return nil
		}
	}
	if settled {
		return found
	}
	for _, key := range keys {
		if key == direct || all[key].RealKey == direct {
			o.key = key
			return nil
		}
	}
	for _, key := range keys {
		for _, kind := range []string{firstKind, secondKind} {
			if key == o.earlierWorkKey(kind, all[key].terms()) {
				found = append(found, as(kind, key))
			}
		}
	}
	return found
}

// journals returns the attempts in the home by their keys, and an error if that may not be all.
func (o *Options) journals() (all map[string]*attempt, unread error) {
	entries, err := os.ReadDir(filepath.Dir(o.Home.WorkPath(workKind, o.workKey())))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		unread = fault.Local.Wrap(err)
	}
	all = map[string]*attempt{}
	for _, entry := range entries {
		if !entry.IsDir() {
			continue
		}
		a, err := readAttempt(o.Home.WorkPath(workKind, entry.Name()))
		if unread = cmp.Or(unread, err); a != nil {
			all[entry.Name()] = a
		}
	}
	return all, unread
}

// findJournal returns the folder and the attempt of a delivery, or nil if the home has none.
func (o *Options) findJournal(id delivery.ID) (dir string, _ *attempt, _ error) {
	all, unread := o.journals()
	for key, a := range all {
		if a.id() == id {
			return o.Home.WorkPath(workKind, key), a, nil
		}
	}
	return "", nil, unread
}

// takeOver moves the journal of any [Options.Edits] to where this command keeps its own. If the command has
// an upload under way, or a delivery of the same files, it tries that first, and leaves the other's upload.
func (o *Options) takeOver(ctx context.Context) error {
	if o.leaves = false; o.Edits == (delivery.ID{}) {
		return nil
	}
	own := o.Home.WorkPath(workKind, o.key)
	present, err := readAttempt(own)
	if err != nil || present != nil && present.id() == o.Edits {
		return err
	}
	dir, edited, err := o.findJournal(o.Edits)
	if err != nil {
		return err
	}
	for _, folder := range []string{dir, own} {
		if err := disk.CheckUnlocked(lockFile(folder)); folder != "" && err != nil {
			return err
		}
	}
	s := &send{Options: *o, records: quorum.New(o.Home.Network, o.Home.Key, o.Client)}
	o.leaves = edited == nil
	if !o.leaves && present != nil {
		known, err := s.readOf(ctx, present.id())
		if err != nil {
			return err
		}
		if known != nil && checkLive(known) == nil && !known.Arrived() {
			// A delivery that is handed off can't be cancelled in passing, so it is the one to edit.
			switch {
			case !edited.HandedOff && (known.State == record.Uploading || present.Listing == edited.Listing):
				o.leaves = true
			case s.spares(known):
				err = errOccupied
			default:
				err = s.giveUp(ctx, known.ID)
			}
		}
		if err != nil {
			return err
		}
	}
	if o.leaves {
		return nil
	}
	if err := os.RemoveAll(own); err != nil {
		return fault.Local.Wrap(err)
	}
	o.tookOver = true
	return fault.Local.Wrap(os.Rename(dir, own))
}

// leave gives up the delivery of [Options.Edits] if the send goes on without it. It waits until that is not refused.
func (s *send) leave(ctx context.Context) error {
	if !s.leaves {
		return nil
	}
	s.leaves = false
	return s.giveUp(ctx, s.Edits)
}

// giveUp cancels a delivery that an edit leaves behind, unless it is handed off.
func (s *send) giveUp(ctx context.Context, id delivery.ID) error {
	known, err := s.readOf(ctx, id)
	switch {
	case known == nil || checkLive(known) != nil || known.Arrived():
		return err
	case known.State == record.Uploading:
		return s.editor().Cancel(ctx, id)
	}
	s.Progress.Warn("the earlier delivery " + id.Short() + " is handed off, and stays until you run `baton cancel " + id.Short() + "`")
	return nil
}
