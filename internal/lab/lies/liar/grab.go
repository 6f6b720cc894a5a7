package liar

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"baton/internal/core/delivery"
	"baton/internal/core/fault"
	"baton/internal/role/relay"
	"baton/internal/storage/nodedir"
)

// Grab gives the stopped relay in dir lots that nobody placed on it, which it
// announces at its next start. Any relay may fetch any piece; copying the files of
// the dev cluster's other relays stands in for that. It returns the lots that are new.
func Grab(dir string, id delivery.ID, lots []int) (grabbed int, err error) {
	node, err := nodedir.Open(dir)
	if err != nil {
		return 0, err
	}
	defer node.Close()
	if node.Role != nodedir.Relay || !node.Network.Private {
		return 0, fault.Usage.Errorf("%s is no relay of a private test network", dir)
	}
	own := filepath.Join(node.StoreDir, relay.LotsFolder)
	for _, lot := range lots {
		name := fmt.Sprintf("%s-%d-*.lot", id, lot)
		if held, _ := filepath.Glob(filepath.Join(own, name)); held != nil {
			continue
		}
		others, _ := filepath.Glob(filepath.Join(filepath.Dir(node.Dir), "*", "*", relay.LotsFolder, name))
		if others == nil {
			return grabbed, fault.NotFound.Errorf("no relay beside %s holds lot %d", dir, lot)
		}
		data, err := os.ReadFile(others[0])
		if err == nil {
			err = errors.Join(os.MkdirAll(own, 0o700), os.WriteFile(filepath.Join(own, filepath.Base(others[0])), data, 0o600))
		}
		if err != nil {
			return grabbed, err
		}
		grabbed++
	}
	return grabbed, nil
}
