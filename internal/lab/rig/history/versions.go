package history

// An Edition is a version of a package that a user is about to send, in a series of which each replaces the one before.
// Its size tells it from all others, and from every [Job]. Commands name it by that.
type Edition struct {
	Bytes   int64    `json:"bytes"`
	Earlier int64    `json:"earlier,omitempty"` // the size of the one that it replaces
	Tree    string   `json:"tree"`
	From    string   `json:"from"`
	To      []string `json:"to"`
	Copies  int      `json:"copies"`
}

// Needs are the lots that a version which was handed off is made of, by delivery: its own, and those that it borrows.
type Needs struct {
	Version int64            `json:"version"`
	Lots    map[string][]int `json:"lots"`
}
