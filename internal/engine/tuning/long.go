package tuning

// Long windows, which save processor time. A span is half of a window.
const (
	// LongWindow is the most time that a flow may owe. A span then arrives before its peer's silence draws a ping.
	LongWindow = 2 * AnswerTimeout
	// LongWindowBytes is two of a relay's usual frames. A longer span would come in several.
	LongWindowBytes = 256 << 10
)
