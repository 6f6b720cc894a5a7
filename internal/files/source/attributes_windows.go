package source

import "os"

func hasSideData(*os.File) bool { return false }
