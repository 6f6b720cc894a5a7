package guard

import (
	"errors"
	"os"
	"time"
)

// A sentry does not exist here: macOS can neither keep other writers out, nor tell their writes from baton's.
type sentry struct {
	leastBytes int64
	most       int
}

func newSentry(Config) *sentry                 { return nil }
func (*sentry) start(*os.File) (*guard, error) { return nil, errors.ErrUnsupported }
func (*guard) open(int) (*os.File, error)      { return nil, errors.ErrUnsupported }
func (*sentry) rest(*guard, time.Time)         {}
func (*sentry) vouch(*guard) bool              { return false }
func (*sentry) end(*guard)                     {}
func (*sentry) close()                         {}
