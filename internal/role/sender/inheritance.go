package sender

// This file tells a form what a new version would inherit, so that the user sees it before the send.

import (
	"context"
	"slices"
	"time"

	"baton/internal/core/delivery"
	"baton/internal/core/digest"
	"baton/internal/core/roster"
	"baton/internal/files/source"
	"baton/internal/home"
	"baton/internal/home/memo"
	"baton/internal/home/note"
)

const sourcesFile = "sources.1"

// sources are the paths that a delivery was sent from, as [Options] have them. They need not be UTF-8.
type sources struct {
	Path     []byte
	Parts    [][]byte
	Symlinks source.SymlinkPolicy
}

func (s *send) sources() sources { return sources{[]byte(s.Path), bytesOf(s.Parts), s.Symlinks} }

// An Inheritance is what a version passes on to the next.
type Inheritance struct {
	Paths    []string // none, if the home has no note of them
	Name     string   // of the folder that Paths went in, if any
	Symlinks source.SymlinkPolicy
	Exclude  []string
	Filtered bool // it was sent with patterns, even if the home has not kept them

	Title, Note   string
	Copies        int
	Holders       roster.Filter
	Expires, Keep time.Duration

	To        Addressees
	LinkTerms LinkTerms
	// These are among To, but a send inherits neither kind.
	ByFormerDeputies Addressees
	Changed          []home.KeyChange
}

// Inheritance returns what a delivery passes on, or why it can't be replaced.
func (e Editor) Inheritance(ctx context.Context, id delivery.ID) (left Inheritance, err error) {
	s := &send{Options: Options{Home: e.Home, Client: e.Client, Progress: e.Progress, Replaces: id, KeepByDefault: true}, records: e.Records, dry: true}
	if err := e.Inherit(ctx, &s.Options, Unstated{Copies: true, Expires: true, Title: true, Note: true}); err != nil {
		return left, err
	}
	left = Inheritance{Title: s.Title, Note: s.Note, Copies: s.Copies, Holders: s.Holders, Expires: s.Expires, Keep: s.Keep}
	from, kept := note.Read[sources](e.Home, memo.Kind, id.String(), sourcesFile)
	if left.Symlinks = from.Symlinks; len(from.Parts) > 0 {
		left.Name, left.Paths = string(from.Path), stringsOf(from.Parts)
	} else if kept {
		left.Paths = []string{string(from.Path)}
	}
	then, filtered, _, err := e.patternsOf(&s.Options)
	if err != nil {
		return left, err
	}
	left.Exclude, left.Filtered = stringsOf(then.Patterns), filtered
	all, err := e.Series(ctx, s.replaced)
	if err == nil {
		left.To, err = s.heirs(ctx, s.replaced, all)
	}
	if err == nil {
		left.Changed, err = s.changedKeys(left.To)
	}
	if err != nil {
		return left, err
	}
	doubted, err := s.addedByFormerDeputies(ctx, all, s.replaced)
	left.ByFormerDeputies, left.LinkTerms = left.To.among(doubted), s.strictestTerms(s.replaced, all, all.houses())
	return left, err
}

// houses returns the names of all links that any version has had.
func (all Series) houses() (names []string) {
	for _, version := range all {
		for _, line := range version.Recipients {
			if line.Link != "" {
				names = append(names, line.Link)
			}
		}
	}
	return slices.Compact(slices.Sorted(slices.Values(names)))
}

// patternsOf returns what the home has kept of the patterns of the version that o replaces, and whether it had any,
// unless that is unknown.
func (e Editor) patternsOf(o *Options) (then excluded, had, unknown bool, _ error) {
	then, kept := note.Read[excluded](e.Home, memo.Kind, o.Replaces.String(), excludedFile)
	choice, err := choiceOf(e.Home, o.Replaces)
	return then, kept || choice != digest.Hash{} && !then.explains(choice), !kept && isUnknown(e.Home, o.Replaces, choice), err
}

// AskAboutNewPaths has each scan of o show its new paths to approve, if the version that o replaces was sent with
// patterns, or may have been. Unless approve agrees, the scan fails as one with inherited patterns does.
func (e Editor) AskAboutNewPaths(ctx context.Context, o *Options, approve func(paths []string) bool) error {
	then, had, unknown, err := e.patternsOf(o)
	if err != nil || !had && !unknown {
		return err
	}
	replaced, patterns := source.Replaced{Files: memo.Files(e.Home, o.Replaces), Traces: then.Traces, Unknown: unknown}, o.Exclude
	o.Scanned = append(o.Scanned, func(found *source.Source) error { return found.CheckNewPaths(ctx, replaced, patterns, approve) })
	return nil
}
