package statement

import "slices"

// A Cause says why a receive has failed. It names no file, since the record nodes can read it.
// The zero value stands for a failure that gives none, as those of earlier releases.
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

// reasons has each reason at the place that stands for it in signed bytes. New ones go at the end.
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

// A [Failed] can have no field for its reason, since every reader must decode every statement. But a recipient may skip
// numbers, so the number gives the reason. Such numbers begin far above any that earlier releases have counted to,
// and lie so far apart that an earlier release which counts on from one does not soon meet the next.
const (
	reasonsFrom = 1 << 24
	reasonGap   = 1 << 8
	reasonCycle = reasonGap * len(reasons)
	reasonsEnd  = 1 << 29 // the numbers from here on are not skipped, so that they never run out
)

// Seq returns the first number from next on that gives c.
func (c Cause) Seq(next int) int {
	place := slices.Index(reasons[:], c)
	if place <= 0 || next >= reasonsEnd {
		return next
	}
	next = max(next, reasonsFrom)
	return next + (place*reasonGap-next%reasonCycle+reasonCycle)%reasonCycle
}

// Reason returns the reason that f's number gives.
func (f Failed) Reason() Cause {
	if f.Seq < reasonsFrom || f.Seq >= reasonsEnd || f.Seq%reasonGap != 0 {
		return ""
	}
	return reasons[f.Seq%reasonCycle/reasonGap]
}
