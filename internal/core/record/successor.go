package record

import (
	"slices"

	"baton/internal/core/identity"
)

// ServedBy returns those of r's pending recipients whose house has signed for a later version, whose whole
// record is given. Nobody waits for them any more: see [Ballot.Excuse].
func (r *Record) ServedBy(later *Record) (served []identity.ID) {
	signers, teams, links := map[identity.ID]bool{}, map[string]bool{}, map[string]bool{}
	for _, line := range later.Recipients {
		if line.State == Complete && !line.Revoked && later.Sender == r.Sender {
			signers[line.Signer()], teams[line.Team], links[line.Link] = true, line.Team != "", line.Link != ""
		}
	}
	for _, line := range slices.DeleteFunc(slices.Clone(r.Recipients), func(line Recipient) bool { return !line.Pending() }) {
		if signers[line.Signer()] || teams[line.Team] || links[line.Link] {
			served = append(served, line.ID)
		}
	}
	return served
}
