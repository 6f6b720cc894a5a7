package frame

import (
	"fmt"

	"baton/internal/core/wire"
)

// Hello is the first frame from each end, and names the versions that it speaks. Neither end waits for the other's
// Hello: until that comes, it speaks its own oldest version. Hosts exchange it, and a machine never sees it.
type Hello struct{ Oldest, Newest int }

// Goodbye is a host's last frame to a peer whose bytes it could not read.
type Goodbye struct{ Refusal *wire.Refusal }

func (Hello) isFrame()   {}
func (Goodbye) isFrame() {}

// Ours returns this program's [Hello].
func Ours() Hello { return Hello{Oldest: 2, Newest: 2} }

// A VersionError means that a peer speaks no version that this program does.
type VersionError struct{ Theirs Hello }

// PeerIsNewer reports whether it is this program that must be upgraded.
func (e *VersionError) PeerIsNewer() bool { return e.Theirs.Oldest > Ours().Newest }

func (e *VersionError) Error() string {
	if e.PeerIsNewer() {
		return fmt.Sprintf("the peer runs a newer baton (protocol %d, and yours has %d): upgrade yours, and run the same command again", e.Theirs.Oldest, Ours().Newest)
	}
	return fmt.Sprintf("the peer runs an older baton (protocol %d, and yours needs %d): its operator must upgrade it", e.Theirs.Newest, Ours().Oldest)
}

func (h Hello) check() error {
	if ours := Ours(); h.Oldest > ours.Newest || h.Newest < ours.Oldest {
		return &VersionError{Theirs: h}
	}
	return nil
}
