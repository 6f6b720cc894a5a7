package dest

// This file decides what becomes of each file that is where a package goes, and is not the package's. Folders and
// buckets only gather the facts, and carry the verdicts out.

// A Likeness says how closely a file is known to match what another version had under its name.
type Likeness uint8

// The likenesses, from the weakest on. A file whose checksum differs is Unlike, whatever its size and time.
const (
	Unlike    Likeness = iota
	SameSize           // nothing else agrees, or nothing else was compared
	SameMarks          // no checksum was compared, and its time or its ETag shows no edit
	SameBytes
)

// A Case is one file that is not the package's.
type Case struct {
	Cut       bool // the package has nothing under its name
	Named     bool // the user has given up this very file
	Like      Likeness
	OnlyLater bool // it is like no earlier version's, but like a later one's
}

// A Verdict is what becomes of a [Case].
type Verdict uint8

// The verdicts.
const (
	Refuse   Verdict = iota // nothing at all is changed, and nothing is signed
	Leave                   // it stays beside the package's files
	SetAside                // it goes to the old files
	Delete                  // the package's file takes its place
)

// Rules are what is the same for all cases of a receive.
type Rules struct {
	Consent
	Whole  bool // all of the package is wanted
	Signed bool // the user has signed for it before
	// NeedsOld says that the new files are made of the old ones, and that old ones give way before all new ones are made.
	NeedsOld bool
}

// Judge deletes only what is known to be a version's, or what the user has had overwritten with no exception.
func (r Rules) Judge(c Case) Verdict {
	if c.Cut {
		switch {
		case c.Like == Unlike || c.OnlyLater || !r.Whole:
			return Leave
		case r.Update:
			return SetAside
		case r.Signed || r.AddBeside || r.ReplacesAny():
			return Leave
		}
		return Refuse // nobody should sign unasked for a version with a cut frame among its files
	}
	switch {
	case c.Named, r.Overwrite && len(r.Replace)+len(r.Seen) > 0:
		return SetAside
	case r.Overwrite, r.Update && c.Like == SameBytes && !r.NeedsOld:
		return Delete
	case r.Update && c.Like >= SameMarks:
		return SetAside
	}
	return Refuse
}

// MayCut reports whether any cut file can be set aside.
func (r Rules) MayCut() bool { return r.Judge(Case{Cut: true, Like: SameBytes}) == SetAside }
