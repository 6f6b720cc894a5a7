package account

import (
	"context"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"baton/internal/core/delivery"
	"baton/internal/core/fault"
	"baton/internal/core/printable"
	"baton/internal/files/source"
	"baton/internal/home"
	"baton/internal/home/label"
	"baton/internal/role/sender"
	"baton/internal/system/disk"
)

// Send hands off the package that options describe, and keeps its label. It refuses a source that lies on or holds a
// folder where a drive belongs and none is mounted. It knows those places from earlier transfers, and from the system's table.
func (a *Account) Send(ctx context.Context, options sender.Options) (sender.Result, error) {
	var notes []string
	if err := a.requireDrives(&options, &notes); err != nil {
		return sender.Result{}, err
	}
	path, _ := filepath.Abs(options.Path) // the send reports a failure of the same
	written := label.New(path, options.Title, options.Note)
	var labelling sync.WaitGroup
	offered := options.Offered
	options.Offered = func(id delivery.ID) {
		if labelling.Go(func() { a.KeepLabel(id, written) }); offered != nil {
			offered(id)
		}
	}
	options.Home, options.Client, options.Progress = a.Home, a.Client, a.Progress
	options.Noted = func(sent sender.Result) {
		labelling.Wait()
		a.KeepLabel(sent.Delivery, written) // if an earlier run made the offer
		for _, note := range notes {
			_ = os.Remove(note) // at worst --again is needed once more
		}
		if sent.Bytes == 0 {
			a.Progress.Warn(printable.Text(options.Path) + " holds no data: only names were sent")
		}
	}
	defer labelling.Wait()
	return sender.Send(ctx, options)
}

// CheckSend returns why [Account.Send] would refuse a new delivery: see [sender.CheckNew].
func (a *Account) CheckSend(ctx context.Context, options sender.Options) error {
	if err := a.requireDrives(&options, new([]string)); err != nil {
		return err
	}
	found, err := a.Scan(ctx, options, a.Progress.Warn)
	if err != nil {
		return err
	}
	defer found.Close()
	options.Home, options.Client, options.Progress = a.Home, a.Client, a.Progress
	return sender.CheckNew(ctx, options, found)
}

// requireDrives checks the drives under a send's paths, and has its scans check the others.
// It adds to notes those of the drives that Again goes without.
func (a *Account) requireDrives(options *sender.Options, notes *[]string) error {
	if options.From != nil {
		return nil
	}
	drives := a.drives()
	absent := func(folder, note string) error {
		if *notes = append(*notes, note); options.Again {
			return nil
		}
		return fault.WithHint(fault.Local.Errorf("no drive is mounted at %s, where one belongs", printable.Text(folder)),
			"mount it and run the same command again; to send what is there now, add --again")
	}
	for _, given := range Sources(*options) {
		folder, note, err := drives.AbsentDrive(given)
		if folder != "" {
			err = absent(folder, note)
		}
		if err != nil {
			return err
		}
		if _, mount, unknown := disk.Locate(given); unknown == nil { // the scan says what is wrong with a path
			if err := drives.Note(mount); err != nil {
				return err
			}
		}
	}
	options.Scanned = append(slices.Clip(options.Scanned), func(found *source.Source) error { return checkFolders(drives, found, absent) })
	return nil
}

// checkFolders calls absent for each folder in or around a source that lacks its drive, and notes the drives that are there.
func checkFolders(drives home.Places, found *source.Source, absent func(folder, note string) error) error {
	notes, err := drives.Mounts()
	if err != nil {
		return err
	}
	awaited, due := disk.Awaited(), disk.Due()
	for _, folder := range slices.AppendSeq(found.Around(), found.Folders()) {
		if note, noted := notes[folder]; noted && !disk.HasDrive(folder) || awaited(folder) || due(folder) {
			if err := absent(folder, note); err != nil {
				return err
			}
		}
	}
	for _, mount := range found.MountPoints() {
		if err := drives.Note(mount); err != nil {
			return err
		}
	}
	return nil
}

// Scan returns the source that [Account.Send] would send, which the caller closes. It calls no node.
func (a *Account) Scan(ctx context.Context, options sender.Options, warn func(string)) (sender.Found, error) {
	options.Home, options.Progress = a.Home, a.Progress
	a.Progress.Phase("scanning", 0)
	return options.Find(ctx, warn)
}

// Sources returns the paths on disk that a send reads.
func Sources(options sender.Options) []string {
	if options.From != nil {
		return nil
	} else if len(options.Parts) > 0 {
		return options.Parts
	}
	return []string{options.Path}
}
