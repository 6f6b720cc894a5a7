package roster

import "strings"

// A Reach is the addresses at which a relay has answered. Either may be empty.
type Reach struct {
	Main  string // of the family that every recipient has
	Other string
}

// Reach returns r's addresses.
func (r *Relay) Reach() Reach {
	first, second, _ := strings.Cut(r.Addr, ",")
	if r.OutOfReach {
		return Reach{Other: first}
	}
	return Reach{first, second}
}

// SetReach lists r at these addresses.
func (r *Relay) SetReach(reach Reach) {
	if r.OutOfReach = reach.Main == ""; reach.Main == "" || reach.Other == "" {
		r.Addr = reach.Main + reach.Other
	} else {
		r.Addr = reach.Main + "," + reach.Other
	}
}

// agreedReach returns each family's address that more than faulty of the listings
// give, and the votes for the better attested. Record nodes don't all have the
// same families, so each family is judged by itself. A tie goes to old.
func agreedReach(listings []Reach, old Reach, faulty int) (agreed Reach, votes int) {
	agree := func(addr func(Reach) string) (best string) {
		most := faulty
		for _, listing := range listings {
			count := 0
			for _, other := range listings {
				if addr(other) == addr(listing) && addr(other) != "" {
					count++
				}
			}
			if count > most || count == most && best != "" && addr(listing) == addr(old) {
				best, most, votes = addr(listing), count, max(votes, count)
			}
		}
		return best
	}
	agreed.Main = agree(func(r Reach) string { return r.Main })
	agreed.Other = agree(func(r Reach) string { return r.Other })
	return agreed, votes
}
