package tuning

import "time"

// The recipient's machine.
const (
	// DownloadBytes bounds the pieces in a recipient's memory. It covers three round trips of
	// 250 ms at 2 Gbit/s, and leaves room within 512 MB for a listing and the collector.
	// An eighth is kept for rebuilding, and no piece starts while a sixteenth waits for the disk.
	DownloadBytes = 256 << 20

	// NearBytes of pieces may be open beside what the FastestLink, in bytes a second, carries
	// in a round trip. They keep a disk and all cores busy, and a kill loses little.
	NearBytes   = 40 << 20
	FastestLink = 1.25e9

	// EarlyBytes bounds the contents that are asked for beside the listing. They fill a fast link's
	// first two round trips. A sixteenth of it is all of a small package, and between the two it is
	// a thirty-second of the package: too little to matter if the destination is then refused.
	EarlyBytes = 32 << 20

	// AheadBytes of pieces are known to the scheduler. On the fastest link they last long
	// enough to reach the next stripe's holders.
	AheadBytes = 4 << 30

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
