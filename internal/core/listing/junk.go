package listing

import (
	"path/filepath"
	"slices"
	"strings"

	"github.com/bmatcuk/doublestar/v4"
)

// OldFilesPrefix begins the name of the folder into which an update moves the files that it takes out of a package.
const OldFilesPrefix = "baton-old-files-"

// Junk has a pattern for each name under which desktops, NAS boxes and indexers write files unasked. Such files
// change without the user's doing, and wastebaskets hold what the user has deleted. So they are not sent, and count
// only in a package that has them. A send does include a ._NAME that holds a resource fork.
var Junk = []string{
	// macOS, and file servers for it
	".DS_Store", "._*", ".Spotlight-V100", ".fseventsd", ".Trashes", ".TemporaryItems", ".DocumentRevisions-V100", ".apdisk", ".fcpcache",
	".AppleDouble", ".AppleDB", ".AppleDesktop", "Network Trash Folder",
	// Windows
	"Thumbs.db", "ehthumbs.db", "desktop.ini", "Desktop.ini", "$RECYCLE.BIN", "$Recycle.Bin", "System Volume Information",
	// Linux desktops
	".Trash", ".Trash-[0-9]*", ".directory",
	// Synology, QNAP, and other NAS boxes
	"#recycle", "#snapshot", "@eaDir", "*@SynoEAStream", "*@SynoResource",
	"@Recycle", "#Recycle", "@Recently-Snapshot", ".@__*", ".streams",
	".recycle", ".snapshot", "~snapshot", ".wdmc",
	// files that were deleted on a share while they were open
	".nfs????????????????????????", ".smbdelete*", ".fuse_hidden*",
	// what an update has taken out of a package
	OldFilesPrefix + "*",
}

// JunkKind returns the pattern in [Junk] that matches name, or "".
func JunkKind(name string) string {
	if at := slices.IndexFunc(Junk, func(glob string) bool { return doublestar.MatchUnvalidated(glob, name) }); at >= 0 {
		return Junk[at]
	}
	return ""
}

// IsJunk reports whether a pattern in [Junk] matches name.
func IsJunk(name string) bool { return JunkKind(name) != "" }

// IsHomeTrash reports whether path is a Linux desktop's wastebasket in a user's own folder. Its name alone is too common for [Junk].
func IsHomeTrash(path string) bool {
	return strings.HasSuffix(filepath.ToSlash(path), "/.local/share/Trash")
}

// IsPartial reports whether a receive keeps unfinished data under such a name.
func IsPartial(name string) bool {
	name = strings.ToLower(name)
	return strings.HasPrefix(name, ".baton-") && strings.HasSuffix(name, ".partial")
}
