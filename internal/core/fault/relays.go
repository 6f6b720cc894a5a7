package fault

import "errors"

type lackOfRelays struct{ error }

func (e lackOfRelays) Unwrap() error { return e.error }

// ForLackOfRelays marks err as a problem that more relays, or fewer copies, would solve.
func ForLackOfRelays(err error) error { return lackOfRelays{err} }

// LacksRelays reports whether err's chain has that mark.
func LacksRelays(err error) bool { return errors.As(err, new(lackOfRelays)) }
