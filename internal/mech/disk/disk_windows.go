package disk

// SyncDir does nothing: Windows can't sync a folder, and NTFS journals names.
func SyncDir(string) error { return nil }
