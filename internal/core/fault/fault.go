// Package fault sorts errors into the classes that users and scripts act on.
package fault

import (
	"errors"
	"fmt"
)

// A Class says what kind of trouble an error is. Its value is the exit code.
type Class int

// The classes. An error that was given none is [Other].
const (
	Other     Class = 1
	Usage     Class = 2  // the command line or an id is wrong
	NotFound  Class = 3  // no such delivery, or not the user's
	Integrity Class = 4  // data or a proof is wrong, or can't be recovered
	Local     Class = 5  // the source or the destination is at fault
	Later     Class = 75 // temporary trouble: the same call may succeed later
)

type classed struct {
	error
	class Class
}

func (e classed) Unwrap() error { return e.error }
func (e classed) Class() Class  { return e.class }

// Errorf is like [fmt.Errorf], for an error of class c.
func (c Class) Errorf(format string, args ...any) error {
	return classed{fmt.Errorf(format, args...), c}
}

// Wrap gives err the class c and keeps its text. It returns nil for nil.
func (c Class) Wrap(err error) error {
	if err == nil {
		return nil
	}
	return classed{err, c}
}

// Has reports whether err is of class c.
func (c Class) Has(err error) bool { return err != nil && ClassOf(err) == c }

// ClassOf returns the outermost class in err's chain. Any error type joins in
// by having a Class method.
func ClassOf(err error) Class {
	var found interface{ Class() Class }
	if errors.As(err, &found) {
		return found.Class()
	}
	return Other
}

type hinted struct {
	error
	hint string
}

func (e hinted) Unwrap() error { return e.error }

// LaterHint is the next step after an error of class [Later] that has none of its own.
const LaterHint = "run the same command later; if this lasts, `baton doctor` checks this machine's connection"

// WithHint attaches the user's next step to err.
func WithHint(err error, hint string) error { return hinted{err, hint} }

// Hint returns the outermost hint in err's chain, or "".
func Hint(err error) string {
	found, _ := errors.AsType[hinted](err)
	return found.hint
}
