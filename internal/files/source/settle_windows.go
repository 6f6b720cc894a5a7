package source

import "os"

type volumes struct{}

// cleanMappedPages has no means on Windows, where mapped writes may move no time.
func (*volumes) cleanMappedPages(*os.File) bool { return true }
