package web

import (
	"encoding/json"
	"errors"
	"io/fs"
	"path/filepath"
	"slices"

	"baton/internal/core/fault"
	"baton/internal/home"
	"baton/internal/system/disk"
)

// A transferFile keeps the list of transfers. The number in its name is its format.
type transferFile struct {
	path   string
	unlock func()
}

func openTransferFile(h *home.Home) (transferFile, []*transfer, error) {
	dir, err := h.WorkDir("ui", "transfers")
	if err != nil {
		return transferFile{}, nil, err
	}
	f := transferFile{path: filepath.Join(dir, "list.1.json")}
	if f.unlock, err = disk.Lock(filepath.Join(dir, "lock"), "baton ui"); err != nil {
		return f, nil, fault.WithHint(err, "use the last link that it printed, or stop it first")
	}
	list, err := f.read()
	if err != nil {
		f.unlock()
		return f, nil, fault.WithHint(fault.Local.Errorf("%s: %w", f.path, err), "remove the file; a transfer still resumes if you start it again")
	}
	return f, list, nil
}

func (f transferFile) read() (list []*transfer, err error) {
	data, err := disk.ReadFile(f.path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	if err := json.Unmarshal(data, &list); err != nil {
		return nil, err
	}
	if slices.ContainsFunc(list, func(t *transfer) bool {
		return t == nil || t.State == done && t.Outcome == nil || !t.State.final() && (t.Sending != (t.Job.Send != nil) || t.Sending == (t.Job.Receive != nil))
	}) {
		return nil, errors.New("a transfer is damaged")
	}
	return list, nil
}
