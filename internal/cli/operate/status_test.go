package operate

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"baton/internal/core/delivery"
	"baton/internal/core/identity"
	"baton/internal/core/wire"
	"baton/internal/lab/kit/recordtest"
	"baton/internal/storage/nodedir"
)

func TestNetworkStatusCountsNoRelaysThatItCannotSee(t *testing.T) {
	if text := (networkStatus{Quorum: 4, RecordsUp: 1}).text(false); strings.Contains(text, "0 up") || strings.Contains(text, "0 endangered") || !strings.Contains(text, "unknown") {
		t.Errorf("with one record node up:\n%s", text)
	}
	if text := (networkStatus{Quorum: 4, RecordsUp: 5}).text(false); !strings.Contains(text, "0 up") {
		t.Errorf("with all record nodes up and no relay:\n%s", text)
	}
}

func TestANodeWithoutTheFormatIsDownAndIsToldWhatToDo(t *testing.T) {
	n := recordtest.NewWorld(5).Net
	n.Format = delivery.Format3
	for _, c := range []struct {
		knows, admits delivery.Format
		problem, step string
	}{
		{3, 3, "", ""},
		{3, 0, "", ""}, // as commit bb3da490 answers
		{0, 0, "too old for the network's format 3", "upgrade and restart"},
		{3, 2, "lacks format 3", "`baton record run --network`"},
	} {
		state := wire.NodeState{Stage: wire.Serving, Format: c.knows, Admits: c.admits}
		err := checkState(n, n.Records[0], state)
		steps := strings.Join(rollCall{net: n, states: map[identity.ID]wire.NodeState{n.Records[0].ID: state}}.steps(), "\n")
		if (err == nil) != (c.problem == "") || !strings.Contains(fmt.Sprint(err), c.problem) || (steps == "") != (c.step == "") || !strings.Contains(steps, c.step) {
			t.Errorf("a node that knows format %d and admits %d: %v; next: %q", c.knows, c.admits, err, steps)
		}
	}
}

func TestTheOperatorsFileGivesANodeItsFormatBack(t *testing.T) {
	w, dir := recordtest.NewWorld(5), t.TempDir()
	without, with := filepath.Join(dir, "without.json"), filepath.Join(dir, "with.json")
	err := os.WriteFile(without, w.Net.Marshal(), 0o600)
	w.Net.Format = delivery.Format3
	node := &nodedir.Node{Role: nodedir.Record, Dir: t.TempDir(), Key: w.Nodes[0], Listen: "127.0.0.1:9"}
	if err = errors.Join(err, os.WriteFile(with, w.Net.Marshal(), 0o600), nodedir.Init(node)); err != nil {
		t.Fatal(err)
	}
	for i, step := range []struct {
		file string
		want delivery.Format
	}{{without, 2}, {with, 3}, {without, 3}} {
		err := adoptNetwork(t.Context(), node, step.file)
		stored, unread := nodedir.Inspect(node.Dir)
		if err != nil || unread != nil || stored.Network.Offers() != step.want || node.Network.Offers() != step.want {
			t.Fatalf("start %d does not leave format %d: %v, %v", i+1, step.want, err, unread)
		}
	}
}
