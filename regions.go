package baton

import (
	"context"

	"baton/internal/core/roster"
	"baton/internal/remote/follow"
	"baton/internal/role/account"
	"baton/internal/system/progress"
)

// Regions returns the regions that have relays now, and how many volunteers could hold a copy in each.
func (c *Client) Regions(ctx context.Context) (map[string]int, error) {
	return call(ctx, c.query, func(user *account.Account) (map[string]int, error) {
		relays, err := progress.Await(ctx, user.Progress, func() (*roster.Roster, error) {
			return follow.Fetch(ctx, c.home.Network, user.Client, c.home.RosterFile())
		})
		if err != nil {
			return nil, err
		}
		regions := map[string]int{}
		for _, relay := range relays.Relays() {
			if _, counted := regions[relay.Region]; !counted && relay.Region != "" {
				regions[relay.Region] = len(relays.Within(roster.Filter{Regions: []string{relay.Region}}).Volunteers().Keys)
			}
		}
		return regions, nil
	})
}
