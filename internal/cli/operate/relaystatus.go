package operate

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"baton/internal/cli/output"
	"baton/internal/cli/program"
	"baton/internal/cli/units"
	"baton/internal/core/fault"
	"baton/internal/core/wire"
	"baton/internal/role/relay"
	"baton/internal/storage/nodedir"
	"baton/internal/system/progress"
)

// whyStopped explains a failed call to a relay that does not run. Otherwise it returns err.
func whyStopped(node *nodedir.Node, err error) error {
	if _, running := nodedir.Running(node.Dir); err == nil || running {
		return err
	}
	if err := relay.CheckStore(node); err != nil {
		return fmt.Errorf("the relay is not running, and %w", err)
	}
	return fault.WithHint(fault.Other.Errorf("the relay in %s is not running", node.Dir), "start it with `baton relay run --dir "+node.Dir+"`")
}

func queryRelay(ctx context.Context, node *nodedir.Node) (relay.Status, error) {
	status, err := relay.QueryStatus(ctx, node)
	return status, whyStopped(node, err)
}

func relayHealth(ctx context.Context, node *nodedir.Node) error {
	status, err := relay.QueryStatus(ctx, node)
	if why := cmp.Or(status.Trouble, status.Unreachable); why != "" {
		return errors.New(why)
	}
	return err
}

func relayStatusCommand(f *folder) *cobra.Command {
	return &cobra.Command{
		Use: "status --dir DIR", Short: "Show what a running relay holds, and what is wrong with it", Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			node, err := f.inspect()
			if err != nil {
				return err
			}
			status, err := queryRelay(cmd.Context(), node)
			if err != nil {
				return err
			}
			return output.For(cmd).Result("relay", struct {
				relay.Status
				Reachable bool  `json:"reachable"`
				Usable    int64 `json:"usable"`
			}{status, status.Unreachable == "" && status.Resting == "", node.Relay.Usable()}, relayText(status, node.Relay))
		},
	}
}

func relayText(s relay.Status, settings nodedir.RelaySettings) string {
	var text strings.Builder
	line := func(label, format string, args ...any) {
		fmt.Fprintf(&text, "%-9s %s\n", label, fmt.Sprintf(format, args...))
	}
	line("Relay", "%s, up for %s", s.ID.Short(), units.Duration(time.Duration(s.UptimeSeconds)*time.Second))
	line("Carried", "%s to recipients and %s to other relays, in all", units.Size(s.ToRecipients), units.Size(s.ToRelays))
	switch {
	case s.Resting != "":
		line("Roster", "resting: %s", s.Resting)
	case s.Unreachable != "":
		line("Roster", "unreachable: %s", s.Unreachable)
	case s.Leaving != "":
		line("Roster", "listed, and about to rest: %s", s.Leaving)
	default:
		line("Roster", "listed")
	}
	if s.Hours != "" {
		line("Hours", "%s", s.Hours)
	}
	if reach := s.Reach; reach.Kind != "" {
		line("Reach", "%s", reachText(reach))
	}
	if punching := s.Reach.Punching; punching.State != "" {
		line("Punching", "%s", punchingText(punching))
	}
	if s.Reach.Attached > 0 || s.Reach.SplicedBytes > 0 {
		line("Middle", "for %d outbound-only relays; %s spliced since its start", s.Reach.Attached, units.Size(s.Reach.SplicedBytes))
	}
	if s.Uplink.Counted > 0 {
		line("Uplink", "%s", uplinkText(s.Uplink))
	}
	settings.Capacity = s.Capacity // the setting may have changed since the relay started
	line("Space", "%s used of %s%s", units.Size(s.Used), spaceText(settings), roomText(s, settings))
	if s.Trouble != "" {
		line("Disk", "%s", s.Trouble)
	}
	if s.Missing > 0 {
		line("Missing", "%s; %s", missingText(s), missingHint)
	}
	line("Lots", "%d signed for, of %s; %d filling, %d being repaired, %d damaged, %d lost", s.Lots, units.Count(s.Deliveries, "delivery"), s.Filling, s.Repairing, s.Damaged, s.Lost)
	line("Keeper", "of %s, with %s short of copies", units.Count(s.Kept, "delivery"), units.Count(s.Backlog, "lot"))
	line("Traffic", "%s sent, %s received since its start", units.Size(s.SentBytes), units.Size(s.ReceivedBytes))
	if s.MonthlyLimit > 0 {
		line("Month", "%s of %s in the last 31 days", units.Size(s.MonthBytes), units.Size(s.MonthlyLimit))
	} else {
		line("Month", "%s in the last 31 days", units.Size(s.MonthBytes))
	}
	if s.Draining {
		line("Drain", "%s", drainText(s))
	}
	return text.String()
}

const missingHint = "mount the right disk, or stop the relay and copy all of its store again; if they are gone for good, stop it and run `baton relay restore`"

func missingText(s relay.Status) string {
	return fmt.Sprintf("its store is not as the relay left it, and lacks %s that it signed for", units.Count(s.Missing, "lot"))
}

func drainText(s relay.Status) string {
	if s.PortNeeded {
		return "too few other volunteers have an open port for the copies that senders have asked for, or the record nodes can't be asked about that"
	}
	return "other relays have yet to take " + units.Count(s.DrainLeft, "lot")
}

// roomText says how much more data a working relay accepts, if that is clearly less than its unused space.
func roomText(s relay.Status, settings nodedir.RelaySettings) string {
	if s.Resting != "" || s.Free >= settings.Usable()-settings.Usable()/100-s.Used {
		return ""
	}
	bound := "its disk"
	if s.MonthlyLimit > 0 {
		bound += " or its monthly limit"
	}
	return fmt.Sprintf("; %s leaves room for only %s just now", bound, units.Size(s.Free))
}

func reachText(reach wire.ReachStatus) string {
	text := fmt.Sprintf("%s, at %s", reach.Kind, reach.Addr)
	if reach.Kind == wire.OutboundOnly {
		text = fmt.Sprintf("%s, %s", reach.Kind, strings.ReplaceAll(reach.Addr, ",", ", "))
	}
	if reach.Detail != "" {
		text += " (" + reach.Detail + ")"
	}
	return text
}

func punchingText(p wire.PunchStatus) string {
	text := string(p.State) + ": " + map[wire.PunchState]string{
		wire.PunchWorks:      "recipients fetch from this relay directly",
		wire.PunchUntried:    "the router seems to let recipients fetch directly, but none has tried yet",
		wire.PunchFails:      "a firewall here, or at the latest recipients, stops direct connections; forwarding a port would mend that",
		wire.PunchUnknown:    "no two middle relays have told this one its address; they may run an older baton, or a proxy is in the way",
		wire.PunchImpossible: "the router changes ports, so recipients can't fetch directly; forwarding a port would mend that",
	}[p.State]
	if p.Tried > 0 {
		text += fmt.Sprintf(" (%d of %d tries worked since its start)", p.Worked, p.Tried)
	}
	return text
}

func relayDrainCommand(f *folder) *cobra.Command {
	var cancel bool
	cmd := &cobra.Command{
		Use: "drain --dir DIR", Short: "Hand a relay's lots on, and then stop it", Args: cobra.NoArgs,
		Long: "Have a running relay hand its lots on. Once enough others have signed for each,\nthe relay exits and so does this command. The drain goes on if this command is interrupted,\nand at every later start of the relay, until --cancel.",
		RunE: func(cmd *cobra.Command, _ []string) error {
			node, err := f.inspect()
			if err != nil {
				return err
			}
			if cancel {
				return cancelDrain(cmd, node)
			}
			if end, ended := relay.LastDrain(node); ended {
				return output.For(cmd).Result("relay", end.Status, "The drain ended at "+end.Time.Local().Format("15:04 on 2 January 2006")+
					", when others held all that this relay held. The network no longer counts on its folder.")
			}
			last, err := program.Track(cmd, program.NoTimeout, func(ctx context.Context, tracker *progress.Tracker) (relay.Status, error) {
				return drain(ctx, node, tracker)
			})
			if err != nil {
				return err
			}
			return output.For(cmd).Result("relay", last, "Others hold all that this relay held. It is safe to switch off, and to delete its folder.")
		},
	}
	cmd.Flags().BoolVar(&cancel, "cancel", false, "make the relay an ordinary one again, from its next start")
	return cmd
}

func cancelDrain(cmd *cobra.Command, node *nodedir.Node) error {
	cancelled, err := relay.CancelDrain(node)
	if err != nil {
		return err
	}
	text := "The relay was not told to drain."
	if _, running := nodedir.Running(node.Dir); cancelled && running {
		text = "The relay goes on draining until you restart it, and is an ordinary one from then on."
	} else if cancelled {
		text = "The relay is an ordinary one from its next start."
	}
	return output.For(cmd).Result("drain", struct {
		Cancelled bool `json:"cancelled"`
	}{cancelled}, text)
}

func drain(ctx context.Context, node *nodedir.Node, tracker *progress.Tracker) (last relay.Status, err error) {
	tracker.Phase("draining", 0)
	err = tracker.Retry(ctx, func() error {
		return whyStopped(node, relay.Drain(ctx, node, func(now relay.Status) {
			if now.DrainLeft < last.DrainLeft {
				tracker.Advance(0)
			}
			if now.Trouble != "" && now.Trouble != last.Trouble {
				tracker.Warn(now.Trouble)
			}
			if now.Missing > 0 && last.Missing == 0 {
				tracker.Warn(missingText(now) + "; the drain waits until others hold those too. If they don't, " + missingHint)
			}
			if last = now; now.Resting != "" {
				tracker.Wait("the relay is resting: " + now.Resting)
			} else if now.DrainLeft > 0 || now.PortNeeded {
				tracker.Wait(drainText(now))
			}
		}))
	})
	return last, err
}
