package sender

import (
	"os"
	"path/filepath"
	"slices"
	"strings"

	"baton/internal/core/codec"
	"baton/internal/core/digest"
	"baton/internal/core/fault"
	"baton/internal/core/identity"
	"baton/internal/files/source"
	"baton/internal/system/disk"
)

const workKind = "send"

// workKey names a send's journal. It is the same for two commands that send the same paths to
// the same people. Earlier versions counted the terms too.
func (o *Options) workKey() string {
	to := codec.Encode(slices.SortedFunc(slices.Values(o.To), identity.Compare))
	var houses []string
	for _, p := range (Addressees{Teams: o.Teams}).people() {
		houses = append(houses, p.team+","+p.id.String())
	}
	if houses = append(houses, o.ToLinks...); len(houses) > 0 {
		to = append(to, codec.Encode(slices.Sorted(slices.Values(houses)))...)
	}
	what := []byte(strings.Join(append([]string{o.Path}, slices.Sorted(slices.Values(o.Parts))...), "\x00"))
	if o.replaces() {
		return digest.Sum("send a version", what, to, o.Replaces[:]).String()[:32]
	} else if o.earlierKind == "" {
		return digest.Sum("send 3", what, to).String()[:32]
	}
	if !o.Holders.IsZero() {
		to = append(to, codec.Encode(o.Holders)...)
	}
	return digest.Sum(o.earlierKind, what, to, digest.Number(o.Copies), digest.Number(o.Expires), digest.Number(o.Keep)).String()[:32]
}

// asEarlierVersions returns what the same command meant to the versions of baton that may have begun it.
func (o *Options) asEarlierVersions() []Options {
	if o.replaces() {
		return nil
	}
	first, second := *o, *o
	first.earlierKind, second.earlierKind = "send", "send 2"
	if o.KeepByDefault {
		first.Keep = 0
	}
	if o.Links == source.RefuseLinks {
		first.Links = source.KeepLinks
	}
	return []Options{first, second}
}

// takeOver moves the journal of [Options.Edits] to where this command keeps its own, unless
// an unfinished upload is there.
func (o *Options) takeOver() error {
	own := o.Home.WorkPath(workKind, o.workKey())
	if a, _ := readAttempt(own); a != nil && (a.id() == o.Edits || !a.HandedOff) {
		return nil
	}
	all, _ := os.ReadDir(filepath.Dir(own)) // with none, there is nothing to take
	for _, entry := range all {
		dir := o.Home.WorkPath(workKind, entry.Name())
		if a, _ := readAttempt(dir); a == nil || a.id() != o.Edits {
			continue
		}
		for _, folder := range []string{dir, own} {
			if holder, held := disk.HolderOf(lockFile(folder)); held {
				return &disk.LockedError{Holder: holder}
			}
		}
		if err := os.RemoveAll(own); err != nil {
			return fault.Local.Wrap(err)
		}
		o.tookOver = true
		return fault.Local.Wrap(os.Rename(dir, own))
	}
	return nil
}
