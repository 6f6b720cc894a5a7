package relay

import (
	"encoding/json"
	"os"
	"path/filepath"
	"time"

	"baton/internal/storage/nodedir"
	"baton/internal/system/disk"
)

// drainedFile, in the node's folder, has a [DrainEnd] from the end of a drain until the relay's next start.
const drainedFile = "drained.json"

// A DrainEnd is for an operator who was not watching when a drain ended.
type DrainEnd struct {
	Time   time.Time `json:"time"`
	Status Status    `json:"status"`
}

func (r *relay) noteDrained() {
	r.log.Info("drained: others hold all that this relay held")
	data, err := json.Marshal(DrainEnd{time.Now(), r.status()})
	if err == nil {
		err = disk.WriteFile(filepath.Join(r.node.Dir, drainedFile), data, 0o600)
	}
	if err != nil {
		r.log.Warn("could not note the end of the drain", "err", err)
	}
}

func forgetDrained(node *nodedir.Node) {
	_ = os.Remove(filepath.Join(node.Dir, drainedFile)) // one that stays is still true of its time
}

// LastDrain returns the end of the drain that has stopped a relay, if one has and it is not cancelled.
func LastDrain(node *nodedir.Node) (end DrainEnd, ended bool) {
	data, err := disk.ReadFile(filepath.Join(node.Dir, drainedFile))
	_, running := nodedir.Running(node.Dir)
	ended = err == nil && !running && followsOrder(node) && json.Unmarshal(data, &end) == nil
	return end, ended
}

// followsOrder reports whether the note is of the present order to drain. Earlier releases leave it at a cancel.
func followsOrder(node *nodedir.Node) bool {
	order, orderErr := os.Stat(filepath.Join(node.Dir, drainFile))
	note, noteErr := os.Stat(filepath.Join(node.Dir, drainedFile))
	return orderErr == nil && noteErr == nil && !note.ModTime().Before(order.ModTime())
}
