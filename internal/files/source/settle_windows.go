package source

import "os"

type volumes struct{}

// keepsChangeTimes is false on Windows, where a program can put every time back, and mapped writes may move none.
func (*volumes) keepsChangeTimes(*os.File) bool { return false }

func (*volumes) cleanMappedPages(*os.File) bool { return false }

func hasWriter(*os.File) (written, known bool) { return false, false }

func awaitWrite(*os.File) bool { return true }
