package operate

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"baton/internal/cli/output"
	"baton/internal/core/fault"
	"baton/internal/core/identity"
	"baton/internal/core/network"
	"baton/internal/core/wire"
	"baton/internal/remote/follow"
	"baton/internal/role/gateway"
	"baton/internal/storage/nodedir"
)

// A verdict is how one check came out.
type verdict string

const (
	passed  verdict = "ok"
	warned  verdict = "warning" // it works, but could work better
	problem verdict = "problem"
)

// A finding is the outcome of one check.
type finding struct {
	Check  string  `json:"check"`
	Result verdict `json:"result"`
	Detail string  `json:"detail"`
	Hint   string  `json:"hint,omitempty"`
}

func failed(check string, err error) finding {
	return finding{check, problem, err.Error(), fault.Hint(err)}
}

func doctorCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "doctor [--dir DIR]", Short: "Check reachability, bulk data, clock, disk and congestion control", Args: cobra.NoArgs,
		Long: "Check your own setup or, with --dir, a relay's or a record node's, and say what is\nwrong. It exits 1 if it finds a problem.",
	}
	dir := cmd.Flags().String("dir", "", "a node's `folder`")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		examine := examineHome
		if *dir != "" {
			examine = func(ctx context.Context) []finding { return examineNode(ctx, *dir) }
		}
		findings := append(examine(cmd.Context()), checkCongestion(cmd.Context()), checkOpenFiles())
		if err := cmd.Context().Err(); err != nil {
			return err
		}
		return reportFindings(output.For(cmd), findings)
	}
	return cmd
}

func reportFindings(printer output.Printer, findings []finding) error {
	var text strings.Builder
	var problems []string
	for _, f := range findings {
		fmt.Fprintf(&text, "%-8s %-13s %s\n", f.Result, f.Check, f.Detail)
		if f.Hint != "" {
			fmt.Fprintf(&text, "%22s hint: %s\n", "", f.Hint)
		}
		if f.Result == problem {
			problems = append(problems, f.Check)
		}
	}
	err := printer.Result("doctor", struct {
		Healthy bool      `json:"healthy"`
		Checks  []finding `json:"checks"`
	}{len(problems) == 0, findings}, text.String())
	if err == nil && len(problems) > 0 {
		return fmt.Errorf("these checks failed: %s", strings.Join(problems, ", "))
	}
	return err
}

func examineHome(ctx context.Context) []finding {
	h, err := openHome(ctx)
	if err != nil {
		return []finding{failed("identity", err)}
	}
	survey, findings := examineNetwork(ctx, h.Network, h.Key)
	findings = append([]finding{{"identity", passed, h.ID().Short() + " in " + h.Dir, ""}}, findings...)
	if len(survey.Roster.Relays()) > 0 || findings[1].Result != problem {
		findings = append(findings, checkRelays(ctx, h.Network, h.Key, survey.Roster))
	}
	return append(findings, checkDisk(h.Dir, leastFreeBytes))
}

func examineNode(ctx context.Context, dir string) []finding {
	node, err := inspectAsOwner(dir)
	if err != nil {
		return []finding{failed("identity", err)}
	}
	findings := []finding{{"identity", passed, fmt.Sprintf("%s %s in %s", node.Role, node.Key.ID().Short(), node.Dir), ""}}
	holder, running := nodedir.Running(node.Dir)
	if running {
		findings = append(findings, finding{"process", passed, fmt.Sprintf("running as process %d", holder.PID), ""})
	} else {
		findings = append(findings, finding{"process", problem, "the node is not running", fmt.Sprintf("baton %s run --dir %s", node.Role, node.Dir)})
	}
	if err := node.AskStore(node.CheckStore); errors.Is(err, nodedir.ErrStoreHangs) { // the other checks read it too
		return append(findings, failed("disk", err))
	}
	if node.Network == nil {
		return append(findings, finding{"record nodes", problem, "this node has no network yet", "run it with --network FILE"}, checkStore(ctx, node, false))
	}
	followEpochs(node)
	survey, network := examineNetwork(ctx, node.Network, node.Key)
	if network[0].Hint == outsiderHint && running {
		network[0] = explainOutsider(ctx, node, network[0])
	}
	if findings = append(findings, network...); node.Role == nodedir.Gateway {
		findings = append(findings, checkRelays(ctx, node.Network, node.Key, survey.Roster))
		if err := gateway.CheckCertificate(node); err != nil {
			findings = append(findings, finding{"certificate", problem, err.Error(), "browsers can't connect; renew its files, or see whether the ACME authority can reach port 443"})
		}
	}
	if running {
		findings = append(findings, checkReachability(ctx, node, survey))
	}
	if node.Role == nodedir.Relay {
		findings = append(findings, checkUplink(node.Relay.UplinkStatus()))
	}
	return append(findings, checkStore(ctx, node, running))
}

const outsiderHint = "a new relay joins when it first runs; otherwise ask the network's operator"

// explainOutsider replaces the finding f if a running node has a good reason not to be a member at present.
func explainOutsider(ctx context.Context, node *nodedir.Node, f finding) finding {
	if node.Role == nodedir.Record {
		return finding{f.Check, passed, "they answer, and this node is not one of them", ""}
	}
	if status, err := queryRelay(ctx, node); err == nil && status.Resting != "" {
		return finding{f.Check, warned, f.Detail, "a new relay joins once its hours begin"}
	}
	return f
}

// examineNetwork checks the record nodes first, and then the clock if it can.
func examineNetwork(ctx context.Context, n *network.Network, key *identity.Key) (follow.Survey, []finding) {
	way := make(chan error, 1)
	go func() { way <- probe(ctx, n, n.Newest().Records[0]) }()
	survey, err := surveyNetwork(ctx, n, key)
	if errors.Is(err, follow.ErrOutsider) {
		hint := outsiderHint
		if strings.Contains(err.Error(), wire.InviteWithdrawn) {
			hint = "ask the network's operator for a new invite"
		}
		return survey, []finding{{"record nodes", problem, err.Error(), hint}}
	}
	findings := []finding{checkRecords(n, survey, way)}
	if err == nil {
		findings = append(findings, checkClock(survey))
	}
	return survey, slices.Concat(findings, checkGateways(ctx, n), checkBulk(ctx, n, key, survey.Roster))
}
