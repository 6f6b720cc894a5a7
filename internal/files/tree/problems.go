package tree

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"strings"
	"sync"

	"baton/internal/core/fault"
	"baton/internal/core/printable"
)

// maxProblems is how many problems an error names. The rest are counted.
const maxProblems = 100

// Failure returns an error of class [fault.Local] that says what failed on
// which path, in printable text. It returns nil for nil.
func Failure(action, path string, err error) error {
	if err == nil {
		return nil
	}
	return fault.Local.Errorf("%s %s: %w", action, printable.Text(path), Cause(err))
}

// Cause strips the raw paths that package os puts in its errors.
func Cause(err error) error {
	if e, ok := errors.AsType[*fs.PathError](err); ok {
		return Cause(e.Err)
	}
	if e, ok := errors.AsType[*os.LinkError](err); ok {
		return Cause(e.Err)
	}
	return err
}

// Problems gathers what is wrong with many paths, so that the user learns of
// all at once. The zero value is ready, and safe for concurrent use.
type Problems struct {
	mu    sync.Mutex
	lines []string // the first in sorted order, whatever order they came in
	count int
}

// Add notes a problem with path. The description must be printable.
func (p *Problems) Add(path, description string) {
	line := printable.Text(path) + ": " + description
	p.mu.Lock()
	defer p.mu.Unlock()
	p.count++
	at, _ := slices.BinarySearch(p.lines, line)
	p.lines = slices.Insert(p.lines, at, line)
	p.lines = p.lines[:min(len(p.lines), maxProblems)]
}

// AddError notes err as a problem with path, unless it is nil.
func (p *Problems) AddError(path string, err error) {
	if err != nil {
		p.Add(path, Cause(err).Error())
	}
}

// Err returns nil if there is no problem, and otherwise an error of class
// [fault.Local] with one line for each under the heading.
func (p *Problems) Err(heading string) error {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.count == 0 {
		return nil
	}
	text := strings.Join(p.lines, "\n  ")
	if more := p.count - len(p.lines); more > 0 {
		text += fmt.Sprintf("\n  and %d more", more)
	}
	return fault.Local.Errorf("%s:\n  %s", heading, text)
}
