package tuning

// These bound long windows, which save processor time. A span is half of a window.
const (
	// LongWindow is the longest time that a flow's window may cover. A span then arrives before its peer has been
	// silent for long enough to be pinged.
	LongWindow = 2 * AnswerTimeout
	// LongWindowBytes is twice a relay's usual frame. A longer span would arrive in several frames anyway.
	LongWindowBytes = 256 << 10
)
