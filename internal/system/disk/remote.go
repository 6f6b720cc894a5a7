package disk

import (
	"regexp"

	"baton/internal/core/fault"
	"baton/internal/core/printable"
)

// remote matches the start of a URL, and of scp's user@host:path. The rest may hold a password.
var remote = regexp.MustCompile(`^([a-zA-Z][a-zA-Z0-9+.-]+://)|^[\w.-]+@[\w.-]+:`)

// LocalPath is [ResolveParents] for a path that a user gave. It refuses what other programs take for
// a stream or for another machine, since the system would take that for the name of a local folder.
func LocalPath(path string) (string, error) {
	const literally = "; for a local file of that name, put ./ before it"
	if path == "-" {
		return "", fault.WithHint(fault.Usage.Errorf("- for standard input or output is not supported: baton works on files and folders"),
			"go through a file on a disk"+literally)
	} else if start := remote.FindString(path); start != "" {
		return "", fault.WithHint(fault.Usage.Errorf("%s… is not supported: baton works on files and folders of this machine", printable.Text(start)),
			"mount that storage and give the folder's path, or copy through a local disk"+literally)
	}
	return ResolveParents(path)
}
