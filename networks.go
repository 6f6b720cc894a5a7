package baton

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"baton/internal/core/fault"
	"baton/internal/core/network"
	"baton/internal/home"
	"baton/internal/role/account"
	"baton/internal/system/progress"
)

// otherNetworkTime is how long a network is waited for that may have nothing to do with a call. It may be gone for good.
const otherNetworkTime = 8 * time.Second

// visits are a client's doubles on the other networks from which its home has had links.
type visits struct {
	mu      sync.Mutex
	clients map[ID]*Client
	holds   map[DeliveryID]*Client // of the deliveries that were seen there
}

func (v *visits) of(h *home.Home, shared *limits) *Client {
	v.mu.Lock()
	defer v.mu.Unlock()
	if v.clients == nil {
		v.clients, v.holds = map[ID]*Client{}, map[DeliveryID]*Client{}
	}
	if v.clients[h.Network.ID] == nil {
		v.clients[h.Network.ID] = &Client{home: h, limits: shared}
	}
	return v.clients[h.Network.ID]
}

func (v *visits) note(id DeliveryID, there *Client) {
	v.mu.Lock()
	defer v.mu.Unlock()
	if v.holds != nil {
		v.holds[id] = there
	}
}

func (v *visits) close() {
	v.mu.Lock()
	defer v.mu.Unlock()
	for _, there := range v.clients {
		there.Close()
	}
}

// holder returns the client on whose network a delivery was last seen, or else c.
func (c *Client) holder(id DeliveryID) *Client {
	c.visits.mu.Lock()
	defer c.visits.mu.Unlock()
	if there := c.visits.holds[id]; there != nil {
		return there
	}
	return c
}

func (c *Client) others() (others []*Client, _ error) {
	if c.Locked() { // every call fails then
		return nil, nil
	}
	homes, err := c.home.Visited()
	for _, h := range homes {
		others = append(others, c.visits.of(h, c.limits))
	}
	return others, err
}

// onNetworkOf returns the link in text, and the client for its network.
func (c *Client) onNetworkOf(ctx context.Context, text string) (*Client, network.DeliveryLink, error) {
	link, err := network.ParseDeliveryLink(text)
	if err != nil {
		return nil, link, err
	} else if c.Locked() {
		return nil, link, errLocked
	}
	h, err := c.home.For(ctx, link)
	if err != nil {
		return nil, link, err
	}
	there := c
	if h != c.home {
		there = c.visits.of(h, c.limits)
	}
	c.visits.note(link.Delivery, there)
	return there, link, there.home.Heed(link)
}

// queryFor is [Client.query] on the network of the delivery that text names.
func (c *Client) queryFor(ctx context.Context, text string) opener {
	return func(tracker *progress.Tracker) (*account.Account, error) {
		there, err := c.locate(ctx, text)
		if err != nil {
			return nil, err
		}
		return there.query(tracker)
	}
}

// locate returns the client for the network that has the delivery which text names, or else c.
func (c *Client) locate(ctx context.Context, text string) (*Client, error) {
	if IsLink(text) {
		there, _, err := c.onNetworkOf(ctx, text)
		return there, err
	}
	others, err := c.others()
	if err != nil || len(others) == 0 {
		return c, err
	}
	prefix, likely := strings.ToLower(strings.TrimSpace(text)), c
	for _, there := range others {
		if slices.ContainsFunc(there.home.Linked(), func(id string) bool { return strings.HasPrefix(id, prefix) }) {
			likely = there
		}
	}
	sure := len(prefix) >= LeastToEnd // that no two networks have such a delivery
	if likely == c || !sure {
		if likely, err = c.search(ctx, append(others, c), prefix, sure, likely); err != nil {
			return nil, err
		}
	}
	return likely, nil
}

// search asks some networks for a delivery, and returns otherwise if none has it in time.
func (c *Client) search(ctx context.Context, networks []*Client, prefix string, firstWillDo bool, otherwise *Client) (found *Client, ambiguous error) {
	ctx, cancel := context.WithTimeout(progress.With(ctx, progress.New(func(string) {})), otherNetworkTime)
	defer cancel()
	var mu sync.Mutex
	var asking sync.WaitGroup
	for _, there := range networks {
		asking.Go(func() {
			id, err := call(ctx, there.query, func(user *account.Account) (DeliveryID, error) { return user.Find(ctx, prefix) })
			mu.Lock()
			defer mu.Unlock()
			switch {
			case err != nil:
				return
			case found != nil:
				ambiguous = fault.WithHint(fault.Usage.Errorf("deliveries on two networks start with %s", prefix), "give more of the id")
			case firstWillDo:
				cancel()
			}
			found = there
			c.visits.note(id, there)
		})
	}
	if asking.Wait(); found == nil {
		return otherwise, nil
	}
	return found, ambiguous
}

// everywhere returns the deliveries that list gives on each network, oldest first. One that
// does not answer in time is left out with a warning, unless the user is a member there.
func (c *Client) everywhere(ctx context.Context, list func(*account.Account, context.Context) ([]account.Status, error)) ([]Status, error) {
	ask := func(ctx context.Context, there *Client) ([]Status, error) {
		all, err := call(ctx, there.query, func(user *account.Account) ([]account.Status, error) { return list(user, ctx) })
		return each(all, statusOf), err
	}
	others, err := c.others()
	if err != nil {
		return nil, public(err)
	} else if len(others) == 0 {
		return ask(ctx, c)
	}
	networks := append(others, c) //nolint:gocritic // others is not used again
	lists, errs := make([][]Status, len(networks)), make([]error, len(networks))
	var asking sync.WaitGroup
	for i, there := range networks {
		asking.Go(func() {
			ctx, stop := ctx, func() {}
			if there.home.Guest() {
				ctx, stop = Observe(ctx, Observer{Timeout: otherNetworkTime})
			}
			defer stop()
			lists[i], errs[i] = ask(ctx, there)
		})
	}
	asking.Wait()
	for i, there := range networks {
		if errs[i] != nil && (!there.home.Guest() || !errors.Is(errs[i], ErrLater) || !slices.Contains(errs, nil)) {
			return nil, errs[i]
		} else if errs[i] != nil {
			progress.From(ctx).Warn(fmt.Sprintf("deliveries on the network %q are left out: %s", there.home.Network.Name, errs[i]))
		}
		for _, s := range lists[i] {
			c.visits.note(s.Delivery, there)
		}
	}
	return slices.SortedFunc(slices.Values(slices.Concat(lists...)), func(a, b Status) int { return account.Older(a.head(), b.head()) }), nil
}

// onEach runs work on each network, with those of statuses that are there. It may change them.
func (c *Client) onEach(ctx context.Context, statuses []account.Status, work func(*account.Account, []account.Status)) {
	places := map[*Client][]int{}
	for i, s := range statuses {
		there := c.holder(s.Delivery)
		places[there] = append(places[there], i)
	}
	var working sync.WaitGroup
	for there, at := range places {
		working.Go(func() {
			own := make([]account.Status, len(at))
			for n, i := range at {
				own[n] = statuses[i]
			}
			_, _ = call(ctx, there.query, func(user *account.Account) (none struct{}, _ error) { // a client that is locked has no statuses
				work(user, own)
				return none, nil
			})
			for n, i := range at {
				statuses[i] = own[n]
			}
		})
	}
	working.Wait()
}
