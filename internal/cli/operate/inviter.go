package operate

import (
	"cmp"
	"crypto/rand"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"baton/internal/cli/output"
	"baton/internal/cli/units"
	"baton/internal/core/admission"
	"baton/internal/core/fault"
	"baton/internal/core/identity"
	"baton/internal/core/network"
	"baton/internal/role/authority"
)

func inviterCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "inviter --dir DIR NETWORK_FILE", Short: "Make a key that may invite in place of the root key", Args: cobra.ExactArgs(1),
		Long: "Make an invite key, and print its id. Once the network's operator has allowed it with\n`baton network change --add-inviter`, its folder serves `invite`, `invites` and `withdraw`.",
	}
	dir := authorityFlag(cmd)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		n, err := authority.ReadNetwork(args[0])
		if err != nil {
			return err
		}
		id, err := authority.InitInviter(*dir, n)
		if err != nil {
			return err
		}
		return output.For(cmd).Result("inviter", struct {
			ID identity.ID `json:"id"`
		}{id}, id.String())
	}
	return cmd
}

// inviterChange is the part of a [change] that names the keys which may invite.
type inviterChange struct {
	add           string
	remove, roles []string
	regions       []string
	count         int
	quota         units.Size
	validity      units.Duration
	given         func(flag string) bool
}

func (c *inviterChange) addFlags(flags *pflag.FlagSet) {
	c.given = flags.Changed
	c.quota, c.validity = admission.DefaultQuota, units.Duration(365*24*time.Hour)
	flags.StringVar(&c.add, "add-inviter", "", "let the key from `NAME=ID` invite, or change those of its limits that are given; what it signs is named NAME/...")
	flags.StringArrayVar(&c.remove, "remove-inviter", nil, "end the invite key with this `name`; those who have joined stay")
	flags.StringSliceVar(&c.roles, "roles", []string{string(network.Relay)}, "whom the added invite key may invite: user, relay or both")
	flags.StringSliceVar(&c.regions, "regions", nil, "the regions in which it may put relays (default: none)")
	flags.IntVar(&c.count, "count", 20, "how many members it may bring in, in all")
	flags.Var(&c.quota, "quota", "the most that it may give one user")
	flags.Var(&c.validity, "expires", "how long it may invite")
}

func (c inviterChange) apply(inviters []network.Inviter, now time.Time) ([]network.Inviter, error) {
	inviters = slices.Clone(inviters)
	for _, name := range c.remove {
		at := slices.IndexFunc(inviters, func(i network.Inviter) bool { return i.Name == name })
		if at < 0 {
			return nil, fault.Usage.Errorf("no invite key is named %.80q", name)
		}
		inviters = slices.Delete(inviters, at, at+1)
	}
	if c.add == "" {
		return inviters, nil
	}
	name, idText, _ := strings.Cut(c.add, "=")
	key, err := identity.ParseID(idText)
	if err != nil || c.quota <= 0 || c.validity <= 0 {
		return nil, fault.Usage.Errorf("--add-inviter takes NAME=ID, with the id that `baton network inviter` printed, and limits above zero")
	}
	added := network.Inviter{Key: key, Name: name, Quota: int64(c.quota), Count: c.count, Regions: c.regions, Expires: now.Add(time.Duration(c.validity)).Unix()}
	for _, role := range c.roles {
		added.Roles = append(added.Roles, network.Role(role))
	}
	rand.Read(added.Serial[:])
	if at := slices.IndexFunc(inviters, func(i network.Inviter) bool { return i.Key == key }); at >= 0 {
		c.keepRest(&added, inviters[at], now)
		inviters = slices.Delete(inviters, at, at+1)
	}
	return append(inviters, added), nil
}

// keepRest applies when an invite key is allowed again. It keeps the key's earlier limits, except those that the
// flags give anew and an expiry that has passed.
func (c inviterChange) keepRest(added *network.Inviter, before network.Inviter, now time.Time) {
	added.Serial = before.Serial // so that its earlier invites still count
	if !c.given("roles") {
		added.Roles = before.Roles
	}
	if !c.given("regions") {
		added.Regions = before.Regions
	}
	if !c.given("count") {
		added.Count = before.Count
	}
	if !c.given("quota") {
		added.Quota = before.Quota
	}
	if !c.given("expires") && (before.Expires == 0 || before.Expires > now.Unix()) {
		added.Expires = before.Expires
	}
}

// inviterChanges describes what differs between two epochs' invite keys.
func inviterChanges(before, after []network.Inviter) (changes []string) {
	for _, i := range before {
		if !slices.ContainsFunc(after, func(other network.Inviter) bool { return other.Key == i.Key }) {
			changes = append(changes, fmt.Sprintf("ends the invite key %q", i.Name))
		}
	}
	for _, i := range after {
		if !slices.ContainsFunc(before, i.Equal) {
			until := "for good"
			if i.Expires != 0 {
				until = "until " + time.Unix(i.Expires, 0).UTC().Format(time.DateOnly)
			}
			if len(i.Regions) > 0 {
				until += fmt.Sprintf(", and put relays in %q", i.Regions)
			}
			changes = append(changes, fmt.Sprintf("lets %q (%s) invite %d members as %v, with quotas of up to %s, %s",
				i.Name, i.Key, i.Count, i.Roles, cmp.Or(strings.TrimPrefix(units.Size(i.Quota).String(), "0"), "any size"), until))
		}
	}
	return changes
}
