package delivery

// A Format is the version of the rules that a delivery follows. The offer states it, and it never changes.
type Format int

// The formats.
const (
	Format1 Format = 1 // no new offer of it is admitted
	Format2 Format = 2
	Format3 Format = 3 // its stripes share their rankings

	NewestFormat = Format3
)
