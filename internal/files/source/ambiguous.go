package source

// "Reel [v2]" is a folder's name, and also a pattern for "Reel 2". Where such a name exists, the user may mean either.
// A send goes on only if both readings leave out the same files.

import (
	"path"
	"slices"
	"strings"

	"baton/internal/core/listing"
	"baton/internal/core/printable"
)

// A sighted is an entry that the walk has met.
type sighted struct {
	inner, path string     // below the package's top, and on this computer
	by          exclusions // the patterns that leave it out
}

// covers returns a test for whether p picks an entry or a folder above it.
func covers(p listing.Pattern) func(sighted) bool {
	anyCase := p.AnyCase()
	return func(e sighted) bool { return anyCase.Covers(e.inner) && (p.Covers(e.inner) || ignoresCase(e.path)) }
}

// checkUnambiguous refuses a pattern that also reads as a name which the source has, if that decides some entry's fate.
func (s *Source) checkUnambiguous(excluded []sighted) error {
	type doubt struct {
		listing.PlainReading
		covers func(sighted) bool
	}
	if len(s.walker.exclude) == 0 {
		return nil
	}
	all, doubts := slices.Clip(excluded), map[string][]doubt{}
	for i := 1; i < len(s.listing.Entries); i++ {
		all = append(all, sighted{inner: s.listing.Inner(i), path: s.realPath(i)})
	}
	special := slices.DeleteFunc(slices.Clone(all), func(e sighted) bool { return !strings.ContainsAny(path.Base(e.inner), `[\*?`) })
	for _, e := range s.walker.exclude {
		for _, r := range e.typed.PlainReadings() {
			if slices.ContainsFunc(special, covers(r.Start.In(s.walker.name))) {
				doubts[e.text] = append(doubts[e.text], doubt{r, covers(r.Whole.In(s.walker.name))})
			}
		}
	}
	for _, entry := range all {
		differs := func(d doubt) bool { return d.covers(entry) != (len(entry.by) > 0) }
		deciding := s.walker.exclude
		if len(entry.by) > 0 {
			if deciding = entry.by; slices.ContainsFunc(deciding, func(e exclusion) bool { return !slices.ContainsFunc(doubts[e.text], differs) }) {
				continue // one pattern leaves it out in every reading
			}
		}
		for _, e := range deciding {
			if at := slices.IndexFunc(doubts[e.text], differs); at >= 0 {
				return ambiguity(e.text, doubts[e.text][at].PlainReading, s.walker.name+"/"+entry.inner, len(entry.by) > 0)
			}
		}
	}
	return nil
}

func ambiguity(text string, r listing.PlainReading, entry string, leftOut bool) error {
	asName, asWild := "leaves out", "sends"
	if leftOut {
		asName, asWild = asWild, asName
	}
	hint := "for the name, write " + printable.Argument(r.AsPlain) + "; for the wildcards, "
	if r.AsWild == "" {
		hint += "give each name its own --exclude"
	} else {
		hint += "write " + printable.Argument(r.AsWild)
	}
	return refusal(text, "has two readings: as a name it "+asName+" "+printable.Text(entry)+", and with wildcards it "+asWild+" that", hint)
}
