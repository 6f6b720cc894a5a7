package operate

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"baton/internal/cli/output"
	"baton/internal/cli/units"
	"baton/internal/connect/transport"
	"baton/internal/core/admission"
	"baton/internal/core/custody"
	"baton/internal/core/epoch"
	"baton/internal/core/fault"
	"baton/internal/core/identity"
	"baton/internal/core/network"
	"baton/internal/core/placement"
	"baton/internal/core/printable"
	"baton/internal/core/signed"
	"baton/internal/core/wire"
	"baton/internal/remote/chain"
	"baton/internal/remote/follow"
	"baton/internal/role/authority"
)

type networkStatus struct {
	ID         identity.ID `json:"id"`
	Name       string      `json:"name"`
	RelaysUp   int         `json:"relays_up"`
	Volunteers int         `json:"volunteers"`
	Capacity   int64       `json:"capacity"`
	Usable     int64       `json:"usable"`
	Free       int64       `json:"free"`
	Backlog    int         `json:"backlog"`
	Endangered int         `json:"endangered"`
	Lost       int         `json:"lost"`

	Room admission.Room `json:"room"`
	// Unborne says which promised losses a package that is sent now would not bear.
	Unborne string `json:"unborne,omitempty"`
	formatStatus
	outlook

	EndangeredDeliveries int `json:"endangered_deliveries"`
	LostDeliveries       int `json:"lost_deliveries"`
	UnknownDeliveries    int `json:"unknown_deliveries"`
	// Checked says what those verdicts rest on.
	Checked *custody.Overview `json:"checked,omitempty"`

	Epoch     epoch.Number   `json:"epoch"`
	Next      []string       `json:"next"` // what operators must do
	RecordsUp int            `json:"records_up"`
	Quorum    int            `json:"quorum"`
	Records   []recordStatus `json:"records"`
	Relays    []relayEntry   `json:"relays"`

	Gateways []gatewayStatus `json:"gateways,omitempty"`
}

type recordStatus struct {
	ID      identity.ID `json:"id"`
	Addr    string      `json:"addr"`
	Up      bool        `json:"up"`
	Relays  int         `json:"relays"` // in its own view
	Problem string      `json:"problem,omitempty"`

	// These are as the node reports them, if it answers.
	Version string        `json:"version,omitempty"`
	Epoch   *epoch.Number `json:"epoch,omitempty"`
	Stage   wire.Stage    `json:"stage,omitempty"`
}

type relayEntry struct {
	ID           identity.ID `json:"id"`
	Serial       string      `json:"serial"`
	Addr         string      `json:"addr"` // the first of Addrs
	Addrs        []string    `json:"addrs"`
	Volunteer    string      `json:"volunteer"`
	Region       string      `json:"region"`
	Capacity     int64       `json:"capacity"`
	Free         int64       `json:"free"`
	Uplink       int64       `json:"uplink"`
	Draining     bool        `json:"draining"`
	OutOfReach   bool        `json:"out_of_reach"`
	OutboundOnly bool        `json:"outbound_only"` // its addresses are "via" those of its middle relays
	Outdated     bool        `json:"outdated"`      // its program does not know the newest format
}

func networkStatusCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "status [--dir DIR | --network FILE]", Short: "Show the relays, their space, the repair backlog and the record nodes", Args: cobra.NoArgs,
		Long: "Show the state of a network: by default the one that you have joined. It exits 75\nif too few record nodes work, or no relay is left for the deliveries in custody.",
	}
	dir := cmd.Flags().String("dir", "", "the `folder` of the network, or of one of its nodes")
	file := cmd.Flags().String("network", "", "the public `file` of the network that you have joined")
	listRelays := cmd.Flags().Bool("relays", false, "list every relay")
	cmd.MarkFlagsMutuallyExclusive("dir", "network")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		n, key, err := findNetwork(cmd.Context(), *dir, *file)
		if err != nil {
			return err
		}
		survey, surveyErr := surveyNetwork(cmd.Context(), n, key)
		if n.Newest() != n && *dir != "" { // the folder may have another key for the newest epoch
			if n, key, err = findNetwork(cmd.Context(), *dir, *file); err != nil {
				return err
			}
			survey, surveyErr = surveyNetwork(cmd.Context(), n, key)
		}
		if errors.Is(surveyErr, follow.ErrOutsider) {
			return fault.WithHint(surveyErr, "pass --dir with the folder of the network's key or of one of its nodes, or join the network")
		}
		if warning := follow.ClockWarning(survey.ClockOffset); warning != "" {
			output.For(cmd).Warn(warning)
		}
		var pending *signed.Message
		if operator, err := authority.Open(*dir); *dir != "" && err == nil {
			pending = operator.Pending()
		}
		status := summarize(callRoll(cmd.Context(), n.Newest(), key, pending), survey)
		status.outlook = askOutlook(cmd.Context(), n.Newest(), key, status.Records)
		if status.Admission != nil {
			status.Room = admission.RoomIn(status.Format, survey.Roster, survey.Promised, status.onOldRelays)
		}
		status.Gateways = probeGateways(cmd.Context(), n)
		if err := output.For(cmd).Result("network", status, status.text(*listRelays)); err != nil {
			return err
		}
		if surveyErr == nil && status.RecordsUp < status.Quorum {
			return fault.Later.Errorf("%d record nodes are up, and a quorum is %d", status.RecordsUp, status.Quorum)
		}
		if stranded := status.UnknownDeliveries + status.LostDeliveries + status.EndangeredDeliveries; surveyErr == nil && status.RelaysUp == 0 && stranded > 0 {
			return fault.Later.Errorf("no relay is up, so %s in custody can't be read", units.Count(stranded, "delivery"))
		}
		return surveyErr
	}
	return cmd
}

// RecordReady returns nil if a record node answers about records, which it does
// only once it has caught up.
func RecordReady(ctx context.Context, client *transport.Client, peer network.Peer) error {
	_, err := transport.Do(ctx, client, peer, wire.RecordKey, wire.KeyRequest{})
	if wire.Forbidden.Has(err) {
		return nil
	}
	return err
}

// TakenOver returns nil once node is one of a quorum that serves in the network's newest epoch.
func TakenOver(ctx context.Context, client *transport.Client, n *network.Network, node network.Peer) error {
	if err := chain.Ask(ctx, client, n, node); err != nil {
		return err
	}
	if n = n.Newest(); !n.IsRecordNode(node.ID) {
		return errors.New("the change has not begun: `baton network status` says what it waits for")
	}
	answers := make(chan error, len(n.Records))
	for _, peer := range n.Records {
		go func() {
			_, err := chain.Do(ctx, client, n, peer, wire.RecordKey, wire.KeyRequest{})
			answers <- err
		}()
	}
	var trouble error
	for serving, asked := 0, 0; serving < n.Quorum(); asked++ {
		if asked == len(n.Records) {
			return trouble
		} else if err := <-answers; err != nil {
			trouble = err
		} else {
			serving++
		}
	}
	return RecordReady(ctx, client, node)
}

func summarize(roll rollCall, survey follow.Survey) networkStatus {
	n := roll.net
	s := networkStatus{
		ID: n.ID, Name: n.Name, Epoch: n.Epoch, Next: roll.steps(), Quorum: n.Quorum(), Relays: []relayEntry{},
		Backlog: survey.Backlog.Lots, Endangered: survey.Backlog.Endangered, Lost: survey.Backlog.Lost,
		EndangeredDeliveries: survey.Backlog.EndangeredDeliveries, LostDeliveries: survey.Backlog.LostDeliveries, UnknownDeliveries: survey.Unknown,
		Checked: survey.Checked, Room: admission.RoomOn(survey.Roster, survey.Promised), formatStatus: formatOn(n, survey.Roster),
	}
	for _, answer := range survey.Nodes {
		node := recordStatus{ID: answer.Peer.ID, Addr: answer.Peer.Addr, Up: answer.Err == nil, Relays: len(answer.View)}
		if state, ok := roll.states[node.ID]; ok {
			node.Version, node.Epoch, node.Stage = printable.Text(wire.Shown(state.Version)), &state.Epoch, wire.Stage(printable.Text(wire.Shown(string(state.Stage))))
		}
		if node.Up {
			s.RecordsUp++
		} else {
			node.Problem = answer.Err.Error()
		}
		s.Records = append(s.Records, node)
	}
	volunteers := map[string]bool{}
	for _, r := range survey.Roster.Relays() {
		volunteers[r.Volunteer] = true
		s.Capacity, s.Usable, s.Free = s.Capacity+r.Capacity, s.Usable+placement.Usable(&r), s.Free+r.Free
		addrs := network.Addrs(r.Addr)
		s.Relays = append(s.Relays, relayEntry{r.ID, fmt.Sprintf("%x", r.Serial), addrs[0], addrs, r.Volunteer, r.Region, r.Capacity, r.Free, r.Uplink, r.Draining, r.OutOfReach, r.OutboundOnly(), r.OnlyUpTo != 0})
	}
	s.RelaysUp, s.Volunteers, s.Unborne = len(s.Relays), len(volunteers), unborneOn(survey.Roster)
	return s
}

// shortageText returns a warning line, or "" if the network has room to spare.
func shortageText(room admission.Room) string {
	switch {
	case room.Missing > 0:
		return fmt.Sprintf("Room      %s is missing for the %s that is promised, so lots lose copies; add relays with %s or more\n",
			units.Size(room.Missing), units.Size(room.Promised), units.Size(room.MissingWithoutLargest))
	case room.MissingWithoutLargest > 0:
		return fmt.Sprintf("Room      %s would be missing for the %s that is promised if the largest volunteer left; add relays\n",
			units.Size(room.MissingWithoutLargest), units.Size(room.Promised))
	}
	return ""
}

func (s networkStatus) text(listRelays bool) string {
	var text strings.Builder
	fmt.Fprintf(&text, "Network   %s (%s), in epoch %d\n", s.Name, s.ID.Short(), s.Epoch)
	if s.RelaysUp == 0 && s.RecordsUp < s.Quorum {
		text.WriteString("Relays    unknown, since too few record nodes answer\n")
	} else {
		fmt.Fprintf(&text, "Relays    %d up, of %s\n", s.RelaysUp, units.Count(s.Volunteers, "volunteer"))
		fmt.Fprintf(&text, "Space     %s free of %s; their uplinks can keep %s repaired\n", units.Size(s.Free), units.Size(s.Capacity), units.Size(s.Usable))
		text.WriteString(s.lines() + shortageText(s.Room) + s.formatText())
		if s.Unborne != "" {
			fmt.Fprintf(&text, "Spread    %s\n", s.Unborne)
		}
		fmt.Fprintf(&text, "Repair    %s short of copies, %d endangered\n", units.Count(s.Backlog, "lot"), s.Endangered)
	}
	if s.EndangeredDeliveries > 0 {
		fmt.Fprintf(&text, "At risk   %s, with a lot that has one copy or none\n", units.Count(s.EndangeredDeliveries, "delivery"))
	}
	if s.LostDeliveries > 0 {
		fmt.Fprintf(&text, "Lost      %s can't be read unless the holders of %s return\n", units.Count(s.LostDeliveries, "delivery"), units.Count(s.Lost, "missing lot"))
	}
	if s.UnknownDeliveries > 0 {
		fmt.Fprintf(&text, "Unknown   %s may be lost: relays do not answer\n", units.Count(s.UnknownDeliveries, "delivery"))
	}
	if s.Checked != nil && s.Checked.Deliveries > 0 {
		fmt.Fprintf(&text, "Checked   %s\n", s.Checked.Describe())
	}
	fmt.Fprintf(&text, "Records   %d of %d nodes up; a quorum is %d\n\n", s.RecordsUp, len(s.Records), s.Quorum)
	text.WriteString(output.Table(s.Records, []string{"RECORD NODE", "ADDRESS", "VERSION", "EPOCH", "STATE"}, func(r recordStatus) []string {
		row := []string{r.ID.Short(), r.Addr, r.Version, "", "up, lists " + units.Count(r.Relays, "relay")}
		if r.Epoch != nil {
			row[3] = fmt.Sprint(*r.Epoch)
		}
		if !r.Up {
			row[4] = "down: " + strings.TrimPrefix(r.Problem, r.ID.Short()+" at "+r.Addr+": ")
		}
		return row
	}))
	text.WriteString(s.table())
	if len(s.Gateways) > 0 {
		text.WriteString("\n" + gatewaysText(s.Gateways))
	}
	for _, step := range s.Next {
		text.WriteString("\nNext: " + step + ".")
	}
	if len(s.Next) > 0 {
		text.WriteString("\n")
	}
	if listRelays && len(s.Relays) > 0 {
		header := []string{"RELAY", "SERIAL", "ADDRESS", "VOLUNTEER", "REGION", "UPLINK", "CAPACITY", "FREE"}
		text.WriteString("\n" + output.Table(s.Relays, header, func(r relayEntry) []string {
			free := units.Size(r.Free).String()
			if r.Draining {
				free = "draining"
			} else if r.OutOfReach {
				free = "out of reach"
			}
			if r.Outdated {
				free += ", old baton"
			}
			return []string{r.ID.Short(), r.Serial[:12], network.AddrList(r.Addrs...), r.Volunteer, r.Region, units.Bits(float64(r.Uplink)), units.Size(r.Capacity).String(), free}
		}))
	}
	return text.String()
}
