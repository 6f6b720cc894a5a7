package nodedir

import (
	"cmp"
	"encoding/json"
	"path/filepath"
	"sync/atomic"

	"baton/internal/core/uplink"
	"baton/internal/core/wire"
	"baton/internal/system/disk"
)

// uplinkFile, in a relay's folder, has its tests of its line. Losing it costs a test.
const uplinkFile = "uplink.json"

type keptUplink struct {
	uplink.Record
	// The settings under which the tests were made. A volunteer who changes them may have another line.
	Declared int64 `json:"declared"`
	Limit    int64 `json:"upload_limit"`
}

func (n *Node) loadUplink() {
	var kept keptUplink
	data, _ := disk.ReadFile(filepath.Join(n.Dir, uplinkFile))
	if json.Unmarshal(data, &kept) != nil || kept.Rate < 0 {
		kept = keptUplink{}
	}
	n.Relay.measured = new(atomic.Pointer[keptUplink])
	n.Relay.measured.Store(&kept)
}

// Measured returns what the relay knows of its line. All copies of a running relay's settings follow [Node.KeepMeasured].
func (r RelaySettings) Measured() uplink.Record {
	if r.measured == nil {
		return uplink.Record{}
	} else if kept := r.measured.Load(); kept.Declared == r.Uplink && kept.Limit == r.UploadLimit {
		return kept.Record
	}
	return uplink.Record{}
}

// UplinkStatus returns the speeds that a relay's status shows.
func (r RelaySettings) UplinkStatus() wire.UplinkStatus {
	measured := r.Measured()
	return wire.UplinkStatus{Declared: r.Uplink, Measured: measured.Rate, Counted: r.DeclaredUplink(), Overstated: r.Uplink > 0 && r.Rate() < min(r.Uplink, cmp.Or(r.UploadLimit, r.Uplink))*4/5}
}

// KeepMeasured puts a record in force for a relay that was read from its folder, even if it can't be saved.
func (n *Node) KeepMeasured(record uplink.Record) error {
	kept := &keptUplink{record, n.Relay.Uplink, n.Relay.UploadLimit}
	n.Relay.measured.Store(kept)
	data, err := json.Marshal(kept)
	if err != nil {
		return err
	}
	return disk.WriteFile(filepath.Join(n.Dir, uplinkFile), append(data, '\n'), 0o600)
}
