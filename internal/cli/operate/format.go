package operate

import (
	"context"
	"fmt"
	"strings"

	"baton/internal/cli/units"
	"baton/internal/core/delivery"
	"baton/internal/core/fault"
	"baton/internal/core/network"
	"baton/internal/core/placement"
	"baton/internal/core/roster"
	"baton/internal/core/signed"
	"baton/internal/core/wire"
	"baton/internal/role/authority"
	"baton/internal/storage/nodedir"
)

// A formatStatus says which format new deliveries have, and which relays know the newest.
type formatStatus struct {
	Format   delivery.Format `json:"format"`
	Upgraded upgraded        `json:"upgraded"`
}

// upgraded describes the relays that know the newest format.
type upgraded struct {
	Relays     int   `json:"relays"`
	Volunteers int   `json:"volunteers"`
	Usable     int64 `json:"usable"`
	Free       int64 `json:"free"`

	allRelays int
	allUsable int64
}

func formatOn(n *network.Network, relays *roster.Roster) formatStatus {
	u := upgraded{Volunteers: len(relays.Taking(delivery.NewestFormat).Volunteers().Keys), allRelays: len(relays.Relays())}
	for _, r := range relays.Relays() {
		if u.allUsable += placement.Usable(&r); r.Takes(delivery.NewestFormat) {
			u.Relays, u.Usable, u.Free = u.Relays+1, u.Usable+placement.Usable(&r), u.Free+r.Free
		}
	}
	return formatStatus{n.Offers(), u}
}

func (u upgraded) String() string {
	return fmt.Sprintf("%d of %s, of %s, with %s free; they can keep %s of the %s",
		u.Relays, units.Count(u.allRelays, "relay"), units.Count(u.Volunteers, "volunteer"), units.Size(u.Free), units.Size(u.Usable), units.Size(u.allUsable))
}

// formatText returns a line, or "" if the network and all its relays have the newest format.
func (s formatStatus) formatText() string {
	switch {
	case s.Format < delivery.NewestFormat:
		return fmt.Sprintf("Format    %d; `baton network change --format %d` would give new deliveries to %s\n", s.Format, delivery.NewestFormat, s.Upgraded)
	case s.Upgraded.Relays < s.Upgraded.allRelays:
		return fmt.Sprintf("Format    %d, so new deliveries go to %s; --relays shows who must upgrade\n", s.Format, s.Upgraded)
	}
	return ""
}

// checkNewFormat reports why a draft can't turn its format on. A record node that does not answer may be old too, so
// the nodes also check each other before they close.
func checkNewFormat(ctx context.Context, operator *authority.Authority, draft network.Epoch) error {
	if err := operator.Network.CheckFormat(draft.Format); err != nil {
		return err
	}
	if old := callRoll(ctx, operator.Network, operator.Key, nil).tooOldFor(draft.Records, draft.Format); len(old) > 0 {
		return fault.WithHint(fault.Usage.Errorf("format %d is too new for the program of %s: %s", draft.Format, units.Count(len(old), "record node"), strings.Join(old, ", ")),
			"upgrade and restart all record nodes first")
	}
	return nil
}

// checkRunningProgram refuses a draft if the node still runs a program that lacks its format. That program would never
// see the approval.
func checkRunningProgram(ctx context.Context, node *nodedir.Node, after *network.Network, m signed.Message) error {
	draft, err := after.OpenDraft(m)
	if err != nil || draft.Format == 0 {
		return err
	}
	const restart = "restart the node with this program, and approve again"
	if state, err := recordState(ctx, node); err == nil && !state.Knows(draft.Format) {
		return fault.WithHint(fault.Usage.Errorf("format %d is too new for the program that this node runs", draft.Format), restart)
	} else if err == nil && state.Admits == 0 {
		return fault.WithHint(fault.Usage.Errorf("this node runs an earlier program, which would not see the approval"), restart)
	}
	return nil
}

// hasLostFormat reports whether a node of n's epoch refuses the offers that n's members make.
func hasLostFormat(n *network.Network, s wire.NodeState) bool {
	return s.Epoch == n.Epoch && s.Admits != 0 && s.Admits < n.Offers()
}

// formatOutlook says how much room the newest format leaves. The root key may be on a machine that is offline.
func formatOutlook(ctx context.Context, operator *authority.Authority) string {
	survey, err := surveyNetwork(ctx, operator.Network, operator.Key)
	if err != nil {
		return "The record nodes don't answer here. Before they approve, see in `baton network status` how much room the format leaves."
	}
	return fmt.Sprintf("New deliveries will go to %s.", formatOn(operator.Network, survey.Roster).Upgraded)
}
