package tree

import (
	"errors"
	"os"
)

// NoWait is zero, since a browser has no FIFOs.
const NoWait = 0

func duplicate(*os.File) (*os.File, error) { return nil, errors.ErrUnsupported }
