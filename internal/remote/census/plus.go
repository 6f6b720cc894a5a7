package census

import (
	"slices"

	"baton/internal/core/custody"
	"baton/internal/core/delivery"
	"baton/internal/core/identity"
	"baton/internal/core/placement"
)

// Plus returns a patch's report: r for its own lots, followed by lent for the lots that it borrows.
func (r Report) Plus(lent Report) Report {
	r.Lent = &lent
	refused := slices.Collect(r.Refused.All())
	for lot := range lent.Refused.All() {
		refused = append(refused, r.Lots+lot)
	}
	r.Lots, r.Copies, r.Refused = r.Lots+lent.Lots, slices.Concat(r.Copies, lent.Copies), delivery.Lots(refused...)
	r.MinCopies, r.Silent = min(r.MinCopies, lent.MinCopies), max(r.Silent, lent.Silent)
	r.Health = placement.Health{Short: r.Health.Short + lent.Health.Short, Endangered: r.Health.Endangered + lent.Health.Endangered, Lost: r.Health.Lost + lent.Health.Lost}
	worse := []placement.Verdict{placement.Safe, placement.Short, placement.Endangered, custody.Unknown, placement.Lost}
	r.Verdict = worse[max(slices.Index(worse, r.Verdict), slices.Index(worse, lent.Verdict))]
	r.Holders, r.Checks = slices.Clone(r.Holders), r.Checks.Plus(lent.Checks)
	for _, h := range lent.Holders {
		if at := slices.IndexFunc(r.Holders, func(own Holder) bool { return own.ID == h.ID }); at >= 0 {
			r.Holders[at].Lots += h.Lots
			r.Checks.Holders--
		} else {
			r.Holders = append(r.Holders, h)
		}
	}
	slices.SortFunc(r.Holders, func(a, b Holder) int { return identity.Compare(a.ID, b.ID) })
	// A relay may have answered in both censuses, so these counts are lower bounds.
	r.Checks.Sampled, r.Checks.Dated = max(r.Checks.Sampled-lent.Checks.Sampled, lent.Checks.Sampled), max(r.Checks.Dated-lent.Checks.Dated, lent.Checks.Dated)
	return r
}

// narrowed returns the report for only some lots, which are then numbered from 0. r's verdict must already be about
// just those lots.
func (r Report) narrowed(only delivery.LotSet) Report {
	var copies, refused []int
	for lot := range only.All() {
		if r.Refused.Has(lot) {
			refused = append(refused, len(copies))
		}
		copies = append(copies, r.Copies[lot])
	}
	r.Lots, r.Copies, r.MinCopies, r.Refused = len(copies), copies, slices.Min(copies), delivery.Lots(refused...)
	r.Checks.Copies = r.MinCopies
	return r
}
