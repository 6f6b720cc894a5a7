package tree

import "os"

// duplicate goes by the name, so a lone file is not followed on Windows.
func duplicate(f *os.File) (*os.File, error) { return os.Open(f.Name()) }
