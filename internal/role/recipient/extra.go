package recipient

import (
	"context"
	"fmt"
	"strings"

	"baton/internal/core/fault"
	"baton/internal/core/printable"
	"baton/internal/files/dest"
)

// maxExtraShown bounds how many of the files that a package does not have are named.
const maxExtraShown = 20

// refuseExtra keeps a check from seeming to vouch for a file that was put beside the others.
func refuseExtra(ctx context.Context, view inspected) error {
	extra, err := view.Extra(ctx)
	if err != nil || len(extra) == 0 {
		return err
	}
	return fault.Integrity.Errorf("every file that was sent is there unchanged, but so are %d that were not sent:%s", len(extra), listExtra(extra))
}

// nameExtra returns what the folder holds beside the package, such as a frame of an earlier version, and warns of it.
func (r *reception) nameExtra(ctx context.Context) []string {
	extra, err := r.dest.Extra(ctx)
	if err != nil {
		r.Progress.Warn("the folder may hold files that are not in the package: " + err.Error())
	}
	r.warnOfExtra(extra)
	return extra
}

func (s *session) warnOfExtra(extra []string) {
	if len(extra) > 0 {
		s.Progress.Warn("these are not in the package, and were left as they are:" + listExtra(extra))
	}
}

// warnOfOldFiles names the folder of old files in a run that has no [Result] to name it.
func (r *reception) warnOfOldFiles() {
	if r.dest != nil && r.dest.OldFiles() != "" {
		r.Progress.Warn(printable.Text(r.dest.OldFiles()) + ": " + dest.OldFilesKept)
	}
}

func listExtra(extra []string) string {
	var lines strings.Builder
	for _, path := range extra[:min(len(extra), maxExtraShown)] {
		lines.WriteString("\n  " + printable.Text(path))
	}
	if more := len(extra) - maxExtraShown; more > 0 {
		fmt.Fprintf(&lines, "\n  and %d more", more)
	}
	return lines.String()
}
