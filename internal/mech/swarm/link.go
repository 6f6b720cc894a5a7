package swarm

import "time"

const (
	firstWindow      = 4 << 20
	maxPiecesPerPeer = 32
	slowPiece        = 2 * time.Second

	liarPause = time.Minute
)

// A window bounds the pieces in flight in one direction between two relays. It
// grows by a piece with each quick one, and shrinks with each slow one.
type window struct {
	size          int
	pieces, bytes int
	pausedUntil   time.Time
}

func (w *window) open(pieceBytes int, now time.Time) bool {
	return !now.Before(w.pausedUntil) && w.pieces < maxPiecesPerPeer && (w.pieces == 0 || w.bytes+pieceBytes <= w.size)
}

func (w *window) book(pieceBytes, n int) {
	w.pieces += n
	w.bytes += n * pieceBytes
}

func (w *window) adjust(pieceBytes int, took time.Duration, largest int) {
	if took > slowPiece {
		pieceBytes = -pieceBytes
	}
	w.size = min(max(w.size+pieceBytes, 0), largest)
}

// A link is what the swarm knows of one peer, over all deliveries.
type link struct {
	sources    int
	in         window
	out        outflow
	pace       time.Duration // a moving mean of the time that a piece from it takes
	liedAt     time.Time
	givesUntil time.Time // set in a run of failed pulls: when it stops counting as a supply
}

func newLink() *link {
	return &link{in: window{size: firstWindow}, out: outflow{window: window{size: firstWindow}}}
}

func (l *link) trusted(now time.Time) bool { return now.Sub(l.liedAt) > liarPause }

func (l *link) open(pieceBytes int, now time.Time) bool {
	return l.trusted(now) && l.in.open(pieceBytes, now)
}

func (l *link) gives(now time.Time) bool { return l.givesUntil.IsZero() || now.Before(l.givesUntil) }

func (l *link) failed(until time.Time) {
	if l.givesUntil.IsZero() || until.Before(l.givesUntil) {
		l.givesUntil = until
	}
}

// timed notes a piece that came from the peer.
func (l *link) timed(took time.Duration) {
	if l.givesUntil = (time.Time{}); l.pace == 0 {
		l.pace = took
	}
	l.pace += (took - l.pace) / 4
}

// wait estimates how long a further pull would take.
func (l *link) wait() time.Duration {
	return (l.pace + time.Millisecond) * time.Duration(l.in.pieces+1)
}
