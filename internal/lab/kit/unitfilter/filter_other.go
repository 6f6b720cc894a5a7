//go:build !linux

package unitfilter

import "errors"

// Prefix fails, since only Linux has such filters.
func Prefix(string) ([]string, error) { return nil, errors.ErrUnsupported }
