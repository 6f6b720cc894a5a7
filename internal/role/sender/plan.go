package sender

import (
	"baton/internal/core/geometry"
	"baton/internal/core/roster"
)

// plan cuts a package for a new offer. Only a package whose shape depends on the network waits for the roster.
func (s *send) plan(listingBytes, contentBytes int64) (geometry.Geometry, error) {
	g, err := s.planOn(roster.New(nil), listingBytes, contentBytes)
	if err != nil || geometry.IsSmall(listingBytes+contentBytes) {
		return g, err
	} else if err := s.fetched(); err != nil {
		return g, err
	}
	return s.planOn(s.plannedOn, listingBytes, contentBytes)
}

// planOn cuts a package for those of the relays that may hold it.
func (o *Options) planOn(relays *roster.Roster, listingBytes, contentBytes int64) (geometry.Geometry, error) {
	if o.Plan != nil {
		return o.Plan(listingBytes, contentBytes)
	}
	allowed := relays.Taking(o.Home.Network.Newest().Offers()).Within(o.Holders)
	return geometry.PlanAmong(len(allowed.Volunteers().Keys), listingBytes, contentBytes)
}

// planChanges cuts what a patch uploads.
func (o *Options) planChanges(whole geometry.Geometry, contentBytes int64) (geometry.Geometry, error) {
	if o.Plan != nil {
		return o.Plan(whole.ListingBytes, contentBytes)
	}
	return geometry.PlanChanges(whole, contentBytes)
}
