package dest

// A destination that is on no disk refuses a package with the same errors as a folder.

// NewUnfit marks err as an [Unfit].
func NewUnfit(err error) error { return Unfit{err} }

// With returns a refusal with the facts of e, and the text of err.
func (e InTheWay) With(err error) *InTheWay {
	e.error = err
	return &e
}
