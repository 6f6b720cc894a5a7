package tuning

import "time"

// These steer the recipient's machine.
const (
	// DownloadBytes bounds the memory for a recipient's pieces. It leaves the garbage collector room within 512 MB.
	DownloadBytes = 352 << 20
	// OnTheWay is how long a piece from a far holder occupies its buffer. If a line carries more than DownloadBytes
	// in that time, the bound rises to what it carries, up to MostMemory.
	OnTheWay   = 500 * time.Millisecond
	MostMemory = 1 << 30

	// These bound the number of pieces in flight. Between them, one piece for each holder is allowed, since slow
	// holders fill a downlink only together. The minimum keeps a disk and all cores busy. A kill may lose 64 MiB,
	// and the minimum leaves a third of that for ranges that busy cores have delayed. The maximum keeps a recipient
	// within 256 MB.
	LeastOpenPieces = NearBytes >> 20
	MostOpenPieces  = 160
	// A long, fast path needs more pieces in flight: as many as the line is seen to carry in OpenTrips round trips.
	// That is twice the flows' windows, since on average only half of an open piece has been requested.
	OpenTrips = 2 * WindowTrips

	// NearBytes bounds the bytes of pieces on their way to near peers. That is enough to keep a disk and all cores
	// busy.
	NearBytes = 40 << 20

	// EarlyBytes bounds the contents that a recipient requests together with the listing. It fills a fast line's
	// first two round trips. The recipient requests 1/32 of the package, but at least EarlyBytes/16, which is all of
	// a small package. That is too little to matter if the destination is then refused.
	EarlyBytes = 32 << 20

	// AheadBytes is how far ahead the scheduler is told of the pieces that are needed. Even on the fastest line,
	// that leaves enough time to connect to the next stripe's holders.
	AheadBytes = 4 << 30

	// OrderedBytes is the size of one band of rows. A package up to this size is fetched in any order.
	OrderedBytes = 256 << 20

	// SearchPause is the first pause between searches for holders, and the interval between the machine's scans. The
	// pause doubles after each search that finds nothing, up to LongWait.
	SearchPause = 250 * time.Millisecond

	// LongWait is how long a recipient waits for holders that serve nothing, before it tries expensive remedies. At
	// that pace, even thousands of waiting recipients keep no relay busy.
	LongWait = 10 * time.Second

	// Up to TrickleBytes in the time LongWait do not count as progress, and so postpone no timeout.
	TrickleBytes = 16 << 10

	// Refresh is the time between lookups of holders in a download of many hours, so that it learns of repaired
	// copies.
	Refresh = 5 * time.Minute
)

// BesideListing returns the memory for the pieces of a user whose line carries rate bytes a second. That is
// DownloadBytes, or more on a very fast line, minus the memory of the decoded listing, which is taken to be four
// times its length. It is never less than UploadMemory.
func BesideListing(listingBytes int64, rate float64) int {
	bytes := int64(min(max(DownloadBytes, rate*OnTheWay.Seconds()), MostMemory))
	return int(max(bytes-4*listingBytes, UploadMemory))
}
