package guard

import (
	"errors"
	"os"
	"time"
)

// MaxHolds is zero, since a browser can guard no file.
const MaxHolds = 0

type sentry struct {
	leastBytes int64
	most       int
}

func newSentry(Config) *sentry                 { return &sentry{} }
func (*sentry) start(*os.File) (*guard, error) { return nil, errors.ErrUnsupported }
func hold(*os.File) (*os.File, error)          { return nil, errors.ErrUnsupported }
func (*guard) open(int) (*os.File, error)      { return nil, errors.ErrUnsupported }
func (*sentry) rest(*guard, time.Time)         {}
func (*sentry) vouch(*guard) bool              { return false }
func (*sentry) end(*guard)                     {}
func (*sentry) close()                         {}
