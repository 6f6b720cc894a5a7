//go:build unix

package guard

import (
	"errors"
	"os"
)

// MaxHolds is 0, since nothing keeps a writer out here.
const MaxHolds = 0

func hold(*os.File) (*os.File, error) { return nil, errors.ErrUnsupported }
