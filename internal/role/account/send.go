package account

import (
	"cmp"
	"context"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"baton/internal/core/delivery"
	"baton/internal/core/fault"
	"baton/internal/core/listing"
	"baton/internal/core/printable"
	"baton/internal/files/source"
	"baton/internal/home/label"
	"baton/internal/home/memo"
	"baton/internal/role/sender"
	"baton/internal/system/disk"
)

// Send hands off the package that options describe, and keeps its label. It leaves out the
// user's home, and refuses a source that lies where a drive belongs and none is
// mounted. It knows those places from earlier transfers, and from the system's table.
func (a *Account) Send(ctx context.Context, options sender.Options) (sender.Result, error) {
	drives := a.drives()
	var notes []string
	for _, given := range Sources(options) {
		noted, note := drives.AbsentDrive(given)
		path, mount, unknown := disk.Locate(given) // the scan says what is wrong with a path
		if absent := cmp.Or(noted, disk.AwaitsDrive(path)); absent != "" && !options.Again {
			return sender.Result{}, fault.WithHint(fault.Local.Errorf("no drive is mounted at %s, where one belongs", printable.Text(absent)),
				"mount it and run the same command again; to send what is there now, add --again")
		}
		if notes = append(notes, note); unknown == nil {
			if err := drives.Note(mount); err != nil {
				return sender.Result{}, err
			}
		}
	}
	if earlier := memo.Files(a.Home, options.Replaces); earlier != nil { // a note such as an embargo holds for the next version too
		options.Title, options.Note = cmp.Or(options.Title, earlier.Title), cmp.Or(options.Note, earlier.Note)
	}
	path, _ := filepath.Abs(options.Path) // the send reports a failure of the same
	written := label.New(path, options.Title, options.Note)
	var labelling sync.WaitGroup
	options.Offered = func(id delivery.ID) { labelling.Go(func() { a.KeepLabel(id, written) }) }
	options.Home, options.Client, options.Progress = a.Home, a.Client, a.Progress
	sent, err := sender.Send(ctx, a.withoutHome(options, a.Progress.Warn))
	if labelling.Wait(); err != nil {
		return sent, err
	}
	if !sent.Retitled {
		a.KeepLabel(sent.Delivery, written) // if an earlier run made the offer
	}
	for _, note := range notes {
		_ = os.Remove(note) // at worst --again is needed once more
	}
	if sent.Bytes == 0 {
		a.Progress.Warn(printable.Text(options.Path) + " holds no data: only names were sent")
	}
	return sent, nil
}

// Scan returns the source that [Account.Send] would send, which the caller closes. It calls no node.
func (a *Account) Scan(ctx context.Context, options sender.Options, warn func(string)) (*source.Source, error) {
	options = a.withoutHome(options, warn)
	options.Progress = a.Progress
	a.Progress.Phase("scanning", 0)
	return options.Scan(ctx, warn)
}

// Sources returns the paths that a send reads.
func Sources(options sender.Options) []string {
	if len(options.Parts) > 0 {
		return options.Parts
	}
	return []string{options.Path}
}

// withoutHome leaves the user's home out, if that lies below a source.
func (a *Account) withoutHome(options sender.Options, warn func(string)) sender.Options {
	dir, _ := disk.RealPath(a.Home.Dir)
	for _, given := range Sources(options) {
		path, _ := disk.RealPath(given)
		inner, err := filepath.Rel(path, dir)
		if err != nil || inner == "." || !filepath.IsLocal(inner) {
			continue
		}
		if full, _ := filepath.Abs(given); len(options.Parts) > 0 {
			inner = filepath.Join(filepath.Base(full), inner)
		}
		warn("skipped " + printable.Text(dir) + ": baton keeps your key and its notes there")
		options.Exclude = append(slices.Clip(options.Exclude), "./"+listing.Literal(filepath.ToSlash(inner)))
	}
	return options
}
