package recipient

// This file guards against the slips that a package's other versions invite.

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"baton/internal/core/fault"
	"baton/internal/core/listing"
	"baton/internal/core/printable"
	"baton/internal/system/disk"
)

// successorTime bounds the look at a later version, without which a receive can go on.
const successorTime = 3 * time.Second

func (s *session) warnIfReplaced(ctx context.Context) {
	rec := s.wholeRecord()
	if !rec.Replaced() {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, successorTime)
	defer cancel()
	text := fmt.Sprintf("the sender has replaced delivery %s by a later version, %s", s.Delivery.Short(), rec.ReplacedBy.Short())
	if later, err := s.Records.Read(ctx, rec.ReplacedBy); err == nil && later.Cancelled && !later.Replaced() {
		text += ", and has since cancelled that one"
	}
	s.Progress.Warn(text)
}

// refuseOwnFolder refuses an update into the earlier version's folder itself, whose files would stay as they are.
func (r *reception) refuseOwnFolder() error {
	out, _ := disk.RealPath(r.Out) // a folder that is not there has nothing
	has := func(name string) bool {
		_, err := os.Lstat(filepath.Join(out, name))
		return err == nil
	}
	if !r.Consent.ReplacesAny() || !r.pkg.listing.MayBeIn(filepath.Base(out), has) {
		return nil
	}
	return errOwnFolder(out, filepath.Dir(out))
}

// refuseOwnPrefix is [reception.refuseOwnFolder] for a bucket.
func (s *storage) refuseOwnPrefix(ctx context.Context) error {
	around, named := strings.CutSuffix(strings.TrimSuffix(s.Out, "/"), "/"+s.pkg.listing.Name)
	if !named || !s.Consent.ReplacesAny() {
		return nil
	}
	for _, e := range slices.Concat(s.earlier, s.later) {
		if view, err := s.Store.Inspect(ctx, s.Out, e.ID, e.Listing, listing.Selection{}); err == nil {
			_ = view.Close() // nothing was read
			return errOwnFolder(s.Out, around)
		}
	}
	return nil
}

func errOwnFolder(out, around string) error {
	return fault.WithHint(fault.Usage.Errorf("%s is the package's own folder, so this would put a second copy inside it and update nothing", printable.Text(out)),
		"choose the folder that it is in: "+printable.Text(around))
}

const goingBackHint = "choose another folder, or add --overwrite to take this one back to the earlier version"

// putsBackUnasked reports whether a plain receive of the whole package would add a file that a later version has cut.
func (r *lineage) putsBackUnasked(later *earlier, lacks func(entry int) bool) bool {
	return !r.Consent.ReplacesAny() && r.pkg.only.All() && slices.ContainsFunc(listing.Compare(r.pkg.listing, later.Listing).Removed.Entries, lacks)
}
