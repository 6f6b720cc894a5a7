package admission

import (
	"github.com/dustin/go-humanize"

	"baton/internal/core/fault"
	"baton/internal/core/geometry"
	"baton/internal/core/roster"
)

// DefaultQuota is a user's quota unless the invite sets another. The largest package fits in it.
const DefaultQuota = geometry.MaxContentBytes

const (
	// A relay gives each lot a file with a head, and keeps each delivery's grant.
	lotCost, deliveryCost = 8 << 10, 64 << 10

	// A byte of quota pays for this much on relays, in tenths. Three copies with parity take 3.28 to 3.94,
	// depending on the shape, and the rest is for padding and the listing.
	tenthsPerQuotaByte = 40
	// uncharged covers the larger overhead of a few small packages.
	uncharged = 6_000_000

	// A relay can track this many deliveries and lots, whatever their size. One invite may take 1/slotShare of them.
	relayDeliveries, relayLots, slotShare = 1 << 13, 1 << 17, 8
	// mostSmallLots bounds an invite's small lots on a network of any size.
	mostSmallLots = 1 << 20
	// Lots of this size fill a relay's disk long before its slots.
	largeLot = 128 << 20
)

// A charge is what some deliveries take.
type charge struct {
	deliveries int64
	content    int64
	stored     int64
	smallLots  int64 // the copies of lots beyond one for each largeLot stored
}

func (c charge) plus(other charge, sign int64) charge {
	return charge{c.deliveries + sign*other.deliveries, c.content + sign*other.content, c.stored + sign*other.stored, c.smallLots + sign*other.smallLots}
}

func chargeOf(o Offer) charge {
	stored := Stored(o.Geometry, o.Copies)
	return charge{1, o.Geometry.ContentBytes, stored, max(0, int64(o.Geometry.Lots()*o.Copies)-stored/largeLot)}
}

// Stored returns the bytes that a delivery takes on all relays together.
func Stored(g geometry.Geometry, copies int) int64 {
	const padding = geometry.Align - geometry.Overhead // relays store each piece in whole blocks
	lots := int64(g.Lots())
	return deliveryCost + int64(copies)*(g.UploadBytes()+int64(g.Rows()*g.Width())*padding+lots*lotCost)
}

// quota returns how much of a quota c takes: the packages' bytes, unless their shape or copies make them more
// expensive than a default send.
func (c charge) quota() int64 { return max(c.content, (c.stored-uncharged)*10/tenthsPerQuotaByte) }

// CheckAlone returns why o's invite could not have o even if it had no other delivery.
func CheckAlone(o Offer, r *roster.Roster) error { return checkLimits(o, charge{}, 0, len(r.Relays())) }

// checkLimits checks that an invite may have o in addition to held, on a network with the given number of relays.
// excess is what the invite is charged for copies beyond its offers.
func checkLimits(o Offer, held charge, excess int64, relays int) error {
	alone := chargeOf(o)
	all, smallLots := held.plus(alone, 1), min(int64(relays)*relayLots/slotShare, mostSmallLots)
	const waitHint = "wait until one of them has ended, or cancel one"
	switch {
	case o.Quota > 0 && alone.quota() > o.Quota:
		return fault.WithHint(
			fault.Local.Errorf("the package, which counts as %s, can never fit your quota of %s", size(alone.quota()), size(o.Quota)),
			"send it in smaller parts or fewer copies; a home's quota can't be raised, so a larger invite from the network's operator needs a new home, and gives you a new id")
	case o.Quota > 0 && all.quota() > o.Quota:
		return fault.WithHint(
			fault.Later.Errorf("over quota: your other deliveries take %s of your %s, and the package counts as %s",
				size(held.quota()), size(o.Quota), size(all.quota()-held.quota())), waitHint)
	case o.Quota > 0 && all.quota()+excess > o.Quota:
		return fault.WithHint(
			fault.Later.Errorf("over quota: your other deliveries take %s of your %s, of which %s is for copies that you uploaded beyond those asked for, and the package counts as %s",
				size(held.quota()+excess), size(o.Quota), size(excess), size(all.quota()-held.quota())), waitHint)
	case all.deliveries > relayDeliveries/slotShare:
		return fault.WithHint(fault.Later.Errorf("you have %d live deliveries, which is the limit", held.deliveries), waitHint)
	case relays > 0 && all.smallLots > smallLots:
		return fault.WithHint(
			fault.Later.Errorf("your deliveries would take %d small lots on relays, and one user may have %d", all.smallLots, smallLots), waitHint)
	}
	return nil
}

func size(n int64) string { return humanize.Bytes(uint64(max(n, 0))) }
