package sim

import (
	"fmt"
	"slices"

	"baton/internal/core/geometry"
)

// usualRegions is how many regions, all of one size, a network has unless its scenario says otherwise.
const usualRegions = 6

// regions returns the names of the regions.
func (s *Scenario) regions() (names []string) {
	for region := 0; region < len(s.Regions) || s.Regions == nil && region < usualRegions; region++ {
		names = append(names, fmt.Sprint(region))
	}
	return names
}

func (f *fleet) drawRegion() string {
	if f.scenario.Regions == nil {
		return fmt.Sprint(f.rng.IntN(usualRegions))
	}
	drawn, total := 0, 0.0
	for region, share := range f.scenario.Regions {
		if total += share; f.rng.Float64()*total <= share {
			drawn = region
		}
	}
	return fmt.Sprint(drawn)
}

// confined returns the most lots of one stripe that the loss of one region would leave with no live honest copy.
func (d *job) confined() (most int) {
	const several = "several"
	for i := range d.stripes {
		var homes [geometry.MaxWidth]string
		for _, c := range d.stripes[i].copies {
			if r := &d.w.all[c.relay]; r.alive && !r.colludes && homes[c.column] == "" {
				homes[c.column] = r.Region
			} else if r.alive && !r.colludes && homes[c.column] != r.Region {
				homes[c.column] = several
			}
		}
		lots := map[string]int{}
		for _, home := range homes[:d.g.Width()] {
			lots[home]++
		}
		for _, region := range d.w.regions() {
			most = max(most, lots[region]+lots[""])
		}
	}
	return most
}

// regionLoads returns what each region's relays store, as a multiple of what they would if all relays stored alike.
func (w *world) regionLoads() []float64 {
	regions := w.regions()
	stored, relays, all := make([]float64, len(regions)), make([]float64, len(regions)), 0.0
	for _, index := range w.live[w.staying:] {
		r := &w.all[index]
		region, used := slices.Index(regions, r.Region), float64(r.Capacity-r.Free)
		stored[region], relays[region], all = stored[region]+used, relays[region]+1, all+used
	}
	for region := range stored {
		stored[region] *= float64(len(w.live)-w.staying) / max(all*relays[region], 1)
	}
	return stored
}
