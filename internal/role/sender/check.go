package sender

// Check returns why no delivery can be for a, or nil. To name nobody is no fault yet.
func (a Addressees) Check() (err error) {
	if !a.empty() {
		_, err = a.distinct()
	}
	return err
}
