package statement

import "slices"

// A Cause says why a receive has failed. It names no file, since the record nodes can read it. The zero value
// means that no cause was given, as in failures that earlier versions signed.
type Cause string

// The reasons for a failure.
const (
	BadNames     Cause = "names"
	FileTooLarge Cause = "file_size"
	NoSpace      Cause = "space"
	InTheWay     Cause = "in_the_way"
	BadFolder    Cause = "folder"
	BadData      Cause = "data"
)

// reasons maps the index that is stored in signed bytes to a cause. Add new causes at the end.
var reasons = [16]Cause{"", BadNames, FileTooLarge, NoSpace, InTheWay, BadFolder, BadData}

// Explain returns a clause about the recipient, or "".
func (c Cause) Explain() string {
	return map[Cause]string{
		BadNames:     "its drive can't hold some of the names or links",
		FileTooLarge: "its drive can't hold so large a file",
		NoSpace:      "its drive has too little space",
		InTheWay:     "other files are in the way in its folder",
		BadFolder:    "its folder can't be written or read",
		BadData:      "the data is damaged or lost",
	}[c]
}

// A [Failed] can't get a new field for its cause, since every reader must be able to decode every statement. But a
// recipient may skip sequence numbers, so the cause is encoded in Seq. These numbers begin far above any that
// earlier versions have counted to. They lie so far apart that an earlier version which counts on from one of them
// does not soon reach the next.
const (
	reasonsFrom = 1 << 24
	reasonGap   = 1 << 8
	reasonCycle = reasonGap * len(reasons)
	reasonsEnd  = 1 << 29 // the numbers from here on are not skipped, so that they never run out
)

// Seq returns the first sequence number from next on that encodes c.
func (c Cause) Seq(next int) int {
	place := slices.Index(reasons[:], c)
	if place <= 0 || next >= reasonsEnd {
		return next
	}
	next = max(next, reasonsFrom)
	return next + (place*reasonGap-next%reasonCycle+reasonCycle)%reasonCycle
}

// Reason returns the cause that f's sequence number encodes.
func (f Failed) Reason() Cause {
	if f.Seq < reasonsFrom || f.Seq >= reasonsEnd || f.Seq%reasonGap != 0 {
		return ""
	}
	return reasons[f.Seq%reasonCycle/reasonGap]
}
