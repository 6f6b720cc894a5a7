package geometry

// A shape is the width of a package's stripes, and the sizes of piece that go with it.
type shape struct {
	data, parity int
	// largestPiece keeps a row's data to about 64 MiB, so that a client holds several rows at once, and a relay the
	// sums of two.
	largestPiece int
	// rowPiece is the smallest piece that is worth cutting a package into further rows for; see [leastRows].
	rowPiece int
	// stripeRows is the fewest rows of a full stripe.
	stripeRows int
}

// The shapes. If a third of the relays vanish, a package in three copies is lost with a chance of under 1 in 10,000,
// except in the lean shape, where each stripe has 1 in 70. journal/shapes.md has the costs, and the shapes that lost.
var (
	// narrow has few lots, since a small package costs relays more in lots than in bytes.
	narrow = shape{data: 16, parity: 5, largestPiece: 1 << 20, rowPiece: smallestPiece, stripeRows: 16}
	// lean has the least parity, for relays that are too few to build it, so that the sender would upload much of it.
	lean = shape{data: 64, parity: 6, largestPiece: 1 << 20, rowPiece: 3 * smallestPiece, stripeRows: 16}
	// middle and strong take up to a tenth more disk than lean. middle has fewer lots, and bears enough as one stripe. Its
	// pieces are small, since its sends are short and a sender puts the parity of the last rows itself.
	middle = shape{data: 50, parity: 9, largestPiece: 320 << 10, rowPiece: 128 << 10, stripeRows: 72}
	strong = shape{data: 80, parity: 16, largestPiece: 816 << 10, rowPiece: 3 * smallestPiece, stripeRows: 16}
)

const (
	smallBytes, largeBytes = 32_000_000, 1_000_000_000
	// So many relays of 100 Mbit/s can build the parity for a sender of 1 Gbit/s.
	manyVolunteers = 64
	// From so many on, the network promises to bear churn. Large packages are what fills it, and a burst takes most of
	// lean's parity from some of their stripes, so they are strong even if the sender must upload that parity.
	churningVolunteers = 16
)

// IsSmall reports whether a package has the same shape among any number of volunteers.
func IsSmall(bytes int64) bool { return bytes < smallBytes }

func shapeFor(bytes int64, volunteers int) shape {
	switch {
	case IsSmall(bytes):
		return narrow
	case bytes >= largeBytes && volunteers >= churningVolunteers:
		return strong
	case volunteers < manyVolunteers:
		return lean
	default:
		return middle
	}
}

// oneRowParity returns the parity that makes a package with no more data lots than [narrow] as safe as that.
func oneRowParity(data int) int {
	switch {
	case data <= 3:
		return 3
	case data <= 9:
		return 4
	default:
		return narrow.parity
	}
}
