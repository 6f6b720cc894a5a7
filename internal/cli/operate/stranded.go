package operate

import (
	"context"
	"slices"

	"baton/internal/cli/units"
	"baton/internal/core/fault"
	"baton/internal/core/network"
	"baton/internal/remote/quorum"
	"baton/internal/role/authority"
)

// checkStranded refuses to withdraw a relay that has not drained. The operator can see neither who holds what, nor
// whether an earlier loss of holders has been repaired, so any such relay may have a lot's last copy.
func checkStranded(ctx context.Context, operator *authority.Authority, records *quorum.Client, note authority.Issued) error {
	var relays []network.Serial
	for _, part := range operator.WithFormer(note) {
		relays = append(relays, operator.Relays(part)...)
	}
	if len(relays) == 0 {
		return nil
	}
	drained, err := records.Drained(ctx)
	if err != nil {
		return fault.WithHint(err, "the record nodes must be up and upgraded to tell whether a relay has drained; for one that is stolen or hostile, give --undrained")
	}
	undrained := len(slices.DeleteFunc(relays, func(relay network.Serial) bool { return drained[relay] }))
	if undrained == 0 {
		return nil
	}
	return fault.WithHint(
		fault.Usage.Errorf("the record nodes know of no drain by %s of %s, which may hold a delivery's only copies; nobody copies from a withdrawn relay", units.Count(undrained, "relay"), note.Name),
		"have each run `baton relay drain` to its end first; for a relay that is stolen, hostile or gone for good, give --undrained, which loses whatever only it holds")
}
