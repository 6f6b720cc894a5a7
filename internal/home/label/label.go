// Package label keeps, in the user's home, what each delivery is called. The
// record has no title, and a sender holds no key to its own file list.
package label

import (
	"cmp"
	"encoding/json"
	"path/filepath"

	"baton/internal/core/delivery"
	"baton/internal/core/fault"
	"baton/internal/core/printable"
	"baton/internal/home"
	"baton/internal/system/disk"
)

// format names the folder of the labels.
const format = "1"

// A Label is what the sender wrote on a delivery.
type Label struct {
	Name  string `json:"name"` // of the file or folder, printable
	Title string `json:"title"`
	Note  string `json:"note"`
}

// New returns the label of the file or folder at path.
func New(path, title, note string) Label {
	return Label{printable.Text(filepath.Base(path)), title, note}
}

// Heading returns the title, or else the name.
func (l Label) Heading() string { return cmp.Or(l.Title, l.Name) }

// Keep stores a delivery's label.
func Keep(h *home.Home, id delivery.ID, l Label) error {
	path, err := file(h, id)
	if err != nil {
		return err
	}
	data, err := json.Marshal(l)
	if err != nil {
		return err
	}
	return fault.Local.Wrap(disk.WriteFile(path, data, 0o600))
}

// Of returns a delivery's label, or the zero Label if none can be read.
func Of(h *home.Home, id delivery.ID) (l Label) {
	path, err := file(h, id)
	if err != nil {
		return Label{}
	}
	if data, err := disk.ReadFile(path); err != nil || json.Unmarshal(data, &l) != nil {
		return Label{}
	}
	return l
}

func file(h *home.Home, id delivery.ID) (string, error) {
	dir, err := h.WorkDir("labels", format)
	return filepath.Join(dir, id.String()+".json"), err
}
