package tuning

import "time"

// The recipient's machine.
const (
	// DownloadBytes bounds the pieces in a recipient's memory, and leaves room within 512 MB for the collector.
	DownloadBytes = 352 << 20
	// OnTheWay is how long a piece from a far holder keeps its buffer. A line that carries more than
	// DownloadBytes in that time gets that much instead, up to MostMemory.
	OnTheWay   = 500 * time.Millisecond
	MostMemory = 1 << 30

	// A piece for each holder may be under way, since slow holders fill a downlink only together. The minimum
	// keeps a disk and all cores busy, and leaves a third of the 64 MiB that a kill may cost to the ranges that
	// busy cores make late. The maximum keeps a recipient within 256 MB.
	LeastOpenPieces = NearBytes >> 20
	MostOpenPieces  = 160
	// A long, fast path needs more: what the line is seen to carry in OpenTrips round trips. That
	// is twice the flows' windows, since an open piece is half asked for on average.
	OpenTrips = 2 * WindowTrips

	// NearBytes of pieces may be on their way to near peers. They keep a disk and all cores busy.
	NearBytes = 40 << 20

	// EarlyBytes bounds the contents that are asked for beside the listing. They fill a fast line's
	// first two round trips. A sixteenth of it is all of a small package, and between the two it is
	// a thirty-second of the package: too little to matter if the destination is then refused.
	EarlyBytes = 32 << 20

	// AheadBytes of pieces are known to the scheduler. On the fastest line they last long
	// enough to reach the next stripe's holders.
	AheadBytes = 4 << 30

	// OrderedBytes is a band of rows of all lots. A smaller package needs no order.
	OrderedBytes = 256 << 20

	// SearchPause is the first pause between searches for holders, and the pace of the
	// machine's scans. It doubles while searches are in vain, up to LongWait.
	SearchPause = 250 * time.Millisecond

	// LongWait is how long holders that give nothing are taken at their word before dear
	// remedies are tried. Thousands of waiting recipients then keep no relay busy.
	LongWait = 10 * time.Second

	// TrickleBytes in the time of LongWait are no progress, and hold off no timeout.
	TrickleBytes = 16 << 10

	// Refresh is the time between lookups in a download of many hours, to keep up with repair.
	Refresh = 5 * time.Minute
)

// BesideListing returns the memory for the pieces of a user whose line carries so many bytes a second. It is
// DownloadBytes, or more on a very fast line, less some times the length of the listing once that is decoded.
func BesideListing(listingBytes int64, rate float64) int {
	bytes := int64(min(max(DownloadBytes, rate*OnTheWay.Seconds()), MostMemory))
	return int(max(bytes-4*listingBytes, UploadMemory))
}
