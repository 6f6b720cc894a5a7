package operate

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"baton/internal/cli/output"
	"baton/internal/core/delivery"
	"baton/internal/core/epoch"
	"baton/internal/core/fault"
	"baton/internal/core/identity"
	"baton/internal/core/network"
	"baton/internal/core/signed"
	"baton/internal/home"
	"baton/internal/role/authority"
	"baton/internal/storage/nodedir"
	"baton/internal/system/disk"
)

// A change is what `baton network change` is asked for.
type change struct {
	add, remove     []string
	faulty, format  int
	newKey, instead bool
	spareDir, known string
	inviters        inviterChange
}

func changeCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "change --dir DIR [--remove NODE] [--add CARD] [--new-key] [--new-spare DIR] [--format N]", Short: "Sign a draft that changes the record nodes, the keys or the format", Args: cobra.NoArgs,
		Long: `Sign a draft of the network's next epoch, and write it to DIR/next.json. It takes
effect once enough record nodes' operators have run ` + "`baton record approve`" + ` on that
file, and the nodes that it adds are running. Members follow by themselves.`,
	}
	dir := authorityFlag(cmd)
	var c change
	flags := cmd.Flags()
	flags.StringArrayVar(&c.remove, "remove", nil, "take out the record `node` with this id, start of an id, or address")
	flags.StringArrayVar(&c.add, "add", nil, "bring in the record node with this `card`, or give one a new address")
	flags.IntVar(&c.faulty, "faulty", -1, "how many record nodes may lie (default: as before, or the most that a new number can bear)")
	flags.IntVar(&c.format, "format", 0, "make new deliveries in format `N`, which only upgraded relays can hold; `baton network status` shows their room")
	flags.BoolVar(&c.newKey, "new-key", false, "replace the root key by a new one, which is kept in the folder")
	flags.StringVar(&c.spareDir, "new-spare", "", "make a spare root key in this `folder`, in place of any earlier one")
	flags.BoolVar(&c.instead, "instead", false, "sign this in place of a draft that has not taken effect")
	flags.StringVar(&c.known, "network", "", "on a machine that is offline: the network's current public `file`")
	flags.Lookup("faulty").DefValue = "0" // the help does not print a default of 0
	c.inviters.addFlags(flags)
	cmd.MarkFlagsOneRequired("add-inviter", "remove-inviter", "remove", "add", "faulty", "format", "new-key", "new-spare")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		operator, err := authority.Open(*dir)
		if err == nil && c.known != "" {
			_, _, err = authority.Adopt(operator.Network, c.known)
		}
		if err == nil {
			err = operator.Refresh(cmd.Context())
		}
		if err != nil {
			return err
		}
		draft, err := c.sign(cmd.Context(), operator)
		if err != nil {
			return err
		}
		file := filepath.Join(operator.Dir, authority.DraftFile)
		next := fmt.Sprintf("Give %s to the record nodes' operators.\nEach new node:     baton record run --dir DIR --network %[2]s\nEach present node: baton record approve --dir DIR %[2]s",
			output.NewPath(file).Shown(), authority.DraftFile)
		if c.format != 0 {
			next += "\n" + formatOutlook(cmd.Context(), operator)
		}
		if c.newKey {
			next += "\nThe folder has a new key: back it up again."
		}
		if c.newKey && len(operator.Network.Gateways())+len(operator.Network.WebGateways()) > 0 {
			next += "\nOnce the change is in effect, run `baton network gateways` to sign their list with the new key."
		}
		if page := operator.Network.Page(); c.newKey && page != "" {
			next += "\nThe network then has no page until you run `baton network page --address " + page + "`."
		}
		return reportDraft(cmd, operator.Network, draft, file, next)
	}
	return cmd
}

func (c change) sign(ctx context.Context, operator *authority.Authority) (none signed.Message, err error) {
	n := operator.Network
	if operator.Delegate {
		return none, operator.CheckRoot()
	}
	if operator.Pending() != nil && !c.instead {
		return none, fault.WithHint(fault.Usage.Errorf("a draft of epoch %d is signed, and is not known to have taken effect", n.Epoch+1),
			"`baton network status` says what it waits for; --network shows this machine that it has, and --instead replaces it")
	}
	draft := n.Draft()
	if draft.Records, err = c.records(n); err != nil {
		return none, err
	}
	if draft.Format = delivery.Format(c.format); c.format != 0 {
		if err := checkNewFormat(ctx, operator, draft); err != nil {
			return none, err
		}
	}
	if draft.Inviters, err = c.inviters.apply(draft.Inviters, operator.Now()); err != nil {
		return none, err
	}
	if c.inviters.add != "" { // the added inviter is the last
		if err := operator.CheckAllowable(ctx, draft.Inviters[len(draft.Inviters)-1]); err != nil {
			return none, err
		}
	}
	if c.faulty >= 0 {
		draft.Faulty = c.faulty
	} else if len(draft.Records) != len(n.Records) {
		draft.Faulty = network.DefaultFaulty(len(draft.Records))
	}
	if err = n.CheckDraft(draft); err == nil && c.newKey {
		draft.Root, err = operator.NewKey()
	}
	if err != nil {
		return none, err
	}
	return operator.Sign(draft, c.spareDir)
}

// isCalled reports whether name is a node's address, its id, or a prefix of its id.
func isCalled(p network.Peer, name string) bool {
	const leastPrefix = 6
	return p.Addr == name || p.ID.Short() == name || len(name) >= leastPrefix && strings.HasPrefix(p.ID.String(), name)
}

func (c change) records(n *network.Network) ([]network.Peer, error) {
	records := slices.Clone(n.Records)
	for _, name := range c.remove {
		before := len(records)
		records = slices.DeleteFunc(records, func(p network.Peer) bool { return isCalled(p, name) })
		if before-len(records) != 1 {
			return nil, fault.WithHint(fault.Usage.Errorf("%.80q names %d record nodes, not one", name, before-len(records)), "`baton network status` lists them")
		}
	}
	for _, card := range c.add {
		peer, err := readCard(card)
		if err != nil {
			return nil, err
		}
		if slices.Contains(n.Records, peer) {
			return nil, fault.Usage.Errorf("%s is a record node already", peer.ID.Short())
		}
		if !n.IsRecordNode(peer.ID) && n.Ever(func(in *network.Network) bool { return in.IsRecordNode(peer.ID) }) {
			return nil, fault.WithHint(fault.Usage.Errorf("%s was removed from this network, and a removed record node erases its key", peer.ID.Short()),
				"its organisation makes a new node with `baton record init`, and sends you that card")
		}
		records = append(slices.DeleteFunc(records, func(p network.Peer) bool { return p.ID == peer.ID }), peer)
	}
	return records, nil
}

// A draftReport says what a draft changes.
type draftReport struct {
	Epoch     epoch.Number `json:"epoch"`
	Draft     string       `json:"draft"` // its hash
	File      string       `json:"file"`
	Changes   []string     `json:"changes"`
	Approvals int          `json:"approvals_needed"`
}

func reportDraft(cmd *cobra.Command, n *network.Network, m signed.Message, file, next string) error {
	draft, err := n.OpenDraft(m)
	if err != nil {
		return err
	}
	r := draftReport{draft.Number, m.Hash().String(), file, changesOf(n, draft), n.Size().Closers(draft.Rival)}
	if m.Author.ID() != n.Root() {
		r.Changes = append(r.Changes, "is signed by the spare key")
	}
	return output.For(cmd).Result("draft", r, fmt.Sprintf("Draft %.16s of epoch %d:\n  %s\nIt needs the approval of %d of the %d present record nodes.\n%s",
		r.Draft, r.Epoch, strings.Join(r.Changes, "\n  "), r.Approvals, len(n.Records), next))
}

// changesOf describes every change in a draft, so that operators see all that they approve.
func changesOf(n *network.Network, draft network.Epoch) (changes []string) {
	list := func(verb string, peers, others []network.Peer) {
		for _, p := range peers {
			if !slices.Contains(others, p) {
				changes = append(changes, fmt.Sprintf("%s %s@%s", verb, p.ID, p.Addr))
			}
		}
	}
	list("removes", n.Records, draft.Records)
	list("adds", draft.Records, n.Records)
	if size := draft.Size(); size != n.Size() {
		changes = append(changes, fmt.Sprintf("needs %d of %d record nodes, of which %d may lie", size.Quorum(), size.Nodes, size.Faulty))
	}
	if draft.Format != 0 {
		changes = append(changes, fmt.Sprintf("makes new deliveries in format %d, for good. A relay with an older baton gets none of them", draft.Format),
			"stops `send`, `inbox` and `watch` for a user with an older baton, from when such a delivery names her until she upgrades")
	}
	if draft.Root != n.Root() {
		changes = append(changes, "has the new root key "+draft.Root.String())
	}
	if draft.Spare != n.Spare() {
		changes = append(changes, "has the new spare key "+draft.Spare.String())
	}
	return append(changes, inviterChanges(n.Draft().Inviters, draft.Inviters)...)
}

func approveCommand(f *folder) *cobra.Command {
	var rescue bool
	cmd := &cobra.Command{
		Use: "approve --dir DIR FILE [--rescue]", Short: "Approve a draft of the network's next epoch", Args: cobra.ExactArgs(1),
		Long: `Approve the draft that ` + "`baton network change`" + ` wrote to FILE. First make sure, by a
channel that you trust, that the network's operator signed it: the nodes that it
adds may then copy the record. The node goes on until enough others have approved.

The change also waits until four of five present nodes can hand the record over,
or six of seven. If two are gone for good, approve with --rescue on the others.
The change then goes on with three, or five. If one of those lies and another is
on an old disk, it can lose a receipt or an edit, or delete promised data.`,
		RunE: func(cmd *cobra.Command, args []string) error {
			node, err := f.inspect()
			if errors.Is(err, nodedir.ErrKeyErased) {
				return approveRetired(cmd, f.dir, args[0], err)
			} else if err != nil {
				return err
			}
			after, draft, err := draftFor(node, args[0])
			if err != nil {
				return err
			}
			if err := checkRunningProgram(cmd.Context(), node, after, *draft); err != nil {
				return err
			}
			if err := node.SetRescue(draft.Hash(), rescue); err != nil {
				return fault.Local.Wrap(err)
			}
			if node.Network.Newest().Epoch > after.Epoch { // this leaves any approval of the next draft in place
				return reportDraft(cmd, after, *draft, args[0], "It has taken effect already.")
			}
			if err := node.Approve(after, *draft); err != nil {
				return fault.Local.Wrap(err)
			}
			return reportDraft(cmd, after, *draft, args[0], "This node has approved it. `baton network status` shows what it still waits for.")
		},
	}
	cmd.Flags().BoolVar(&rescue, "rescue", false, "go on though two of the present nodes are gone, and accept the risk described above")
	return cmd
}

// approveRetired answers a late approval of the draft that removed the node. For any other draft it returns the error
// erased.
func approveRetired(cmd *cobra.Command, dir, file string, erased error) error {
	known, err := authority.ReadNetwork((&nodedir.Node{Dir: dir}).NetworkPath())
	if err != nil {
		return erased
	}
	after, draft, err := authority.ReadDraft(file)
	if err != nil || draft == nil || draft.Hash() != known.Newest().Hash() {
		return erased
	}
	return reportDraft(cmd, after, *draft, file, "It has taken effect already, and this node has erased its key.")
}

// draftFor returns the draft in file, if node may approve it.
func draftFor(node *nodedir.Node, file string) (*network.Network, *signed.Message, error) {
	if node.Network == nil {
		return nil, nil, fault.WithHint(fault.Usage.Errorf("this record node has no network yet"), "a new node takes the draft with `baton record run --network`")
	}
	closed := node.ClosedFor()
	after, draft, err := authority.Adopt(node.Network, file)
	switch now := node.Network.Newest(); {
	case err != nil:
		return nil, nil, err
	case draft == nil:
		return nil, nil, fault.WithHint(fault.Usage.Errorf("%s has no draft", file), "`baton network change` writes one to "+authority.DraftFile)
	case network.CheckKnownEpoch(*draft) != nil: // its operator could not be shown all that it changes
		return nil, nil, network.CheckKnownEpoch(*draft)
	case now.Epoch > after.Epoch:
		if next, _ := now.At(after.Epoch + 1); next.Hash() != draft.Hash() {
			return nil, nil, fault.Usage.Errorf("the draft is out of date: the network is in epoch %d", now.Epoch)
		} else if next != now {
			return nil, nil, fault.Usage.Errorf("the draft took effect earlier: the network is in epoch %d", now.Epoch)
		}
	case !now.IsRecordNode(node.Key.ID()):
		return nil, nil, fault.Usage.Errorf("%s is not a record node of epoch %d, so it has no say", node.Key.ID().Short(), now.Epoch)
	case closed != nil && closed.Hash() != draft.Hash():
		return nil, nil, fault.Usage.Errorf("this node has already closed for the draft %.16s, which must be finished first", closed.Hash())
	}
	return after, draft, nil
}

// takeUp stores the epochs of file in dir, or else in the user's home, and returns the newest that is known there.
func takeUp(ctx context.Context, dir, file string, warn func(string)) (*network.Network, error) {
	if _, err := openHome(ctx); dir == "" && errors.Is(err, home.ErrNotJoined) {
		n, _, err := authority.ReadDraft(file)
		if err == nil {
			dir, err = home.Locate(ctx)
		}
		if err == nil {
			err = home.Foretell(dir, n)
		}
		if err != nil {
			return nil, err
		}
		return n.Newest(), nil
	}
	n, _, err := findNetwork(ctx, dir, "")
	var stale bool
	if err == nil && dir == "" {
		_, _, err = authority.Adopt(n, file)
	} else if err == nil {
		stale, err = authority.Freshen(dir, n, file)
	}
	if err != nil {
		return nil, err
	} else if stale {
		warn("that file is no newer than this folder's backup, so the folder still signs no list of gateways; give it a record node's identity/network.json")
	}
	n, bare := n.Newest(), filepath.Join(dir, authority.NetworkFile)
	if kept, unread := authority.ReadNetwork(bare); dir != "" && unread == nil && kept.Is(n) && kept.Epoch < n.Epoch { // a folder with no key
		err = fault.Local.Wrap(disk.WriteFile(bare, n.Marshal(), 0o644))
	}
	return n, err
}

func updateCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "update FILE [--dir DIR]", Short: "Take up the epochs in a network's file", Args: cobra.ExactArgs(1),
		Long: `Take up the epochs in a newer file of your network. It is needed only after so long
an absence that no record node and no relay is left at an address that you know,
or before ` + "`join`" + ` with an invite of that age. A node must be started again afterwards.`,
	}
	dir := cmd.Flags().String("dir", "", "the `folder` of the network, or of one of its nodes")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		n, err := takeUp(cmd.Context(), *dir, args[0], output.For(cmd).Warn)
		if err != nil {
			return err
		}
		text := fmt.Sprintf("The network is known up to epoch %d.", n.Epoch)
		if *dir == "" {
			text = fmt.Sprintf("Your own commands now know the network up to epoch %d. No node was changed: for one, give its folder with --dir.", n.Epoch)
		}
		return output.For(cmd).Result("network", struct {
			ID    identity.ID  `json:"id"`
			Epoch epoch.Number `json:"epoch"`
		}{n.ID, n.Epoch}, text)
	}
	return cmd
}
