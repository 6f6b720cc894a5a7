package courtesy

import (
	"slices"
	"time"

	"baton/internal/core/uplink"
)

const (
	// A test upload ends after trialTime, or once the line has carried trialBytes.
	trialTime, trialBytes = 5 * time.Second, 100_000_000
	// A socket that carries over this many times as much as the test's median one may not cross the line at all. None
	// under [uplink.Assumed] is suspected, since older connections can crowd the test out of a slow line.
	outlying = 4
	// A test has met an outage if none of its peers acknowledged anything for so long, while the line carried less than
	// one part in so many of all. It then says nothing of the speed.
	standstill, standstillPart = 2 * time.Second, 20
)

// trialSamples are what each socket of a line had carried at the steps of a test upload.
type trialSamples[Socket comparable] struct {
	own   []Socket // the test's
	steps []trialSample[Socket]
}

type trialSample[Socket comparable] struct {
	at    time.Time
	acked map[Socket]int64
}

// since returns the bytes that the sockets which are open have carried since an earlier step.
func (s trialSample[Socket]) since(earlier trialSample[Socket]) (bytes int64) {
	for socket, acked := range s.acked {
		bytes += acked - earlier.acked[socket]
	}
	return bytes
}

// add takes a further step, and reports whether the test is over.
func (s *trialSamples[Socket]) add(at time.Time, acked map[Socket]int64) (over bool) {
	s.steps = append(s.steps, trialSample[Socket]{at, acked})
	return at.Sub(s.steps[0].at) >= trialTime || s.steps[len(s.steps)-1].since(s.steps[0]) >= trialBytes
}

// rate returns the bytes a second of all sockets but the outlying ones, so that no few peers make the figure. It also
// returns those of the test's own that were outlying.
func (s *trialSamples[Socket]) rate() (rate int64, outliers []Socket) {
	if s.stoodStill() {
		return 0, nil
	}
	from, last := s.steps[len(s.steps)*2/5], s.steps[len(s.steps)-1] // by then the connections have sped up, and their buffers are full
	var own []int64
	for _, socket := range s.own {
		if acked, open := last.acked[socket]; open {
			own = append(own, acked-from.acked[socket])
		}
	}
	if len(own) < leastTrialPeers {
		return 0, nil
	}
	slices.Sort(own)
	seconds := last.at.Sub(from.at).Seconds()
	bytes, most := int64(0), max(outlying*own[len(own)/2], int64(uplink.Assumed*seconds))
	for socket, acked := range last.acked {
		if carried := acked - from.acked[socket]; carried <= most {
			bytes += carried
		} else if slices.Contains(s.own, socket) {
			outliers = append(outliers, socket)
		}
	}
	return int64(float64(bytes) / seconds), outliers
}

func (s *trialSamples[Socket]) stoodStill() bool {
	moved, all := s.steps[0], s.steps[len(s.steps)-1].since(s.steps[0])
	for _, step := range s.steps {
		if slices.ContainsFunc(s.own, func(socket Socket) bool { return step.acked[socket] > moved.acked[socket] }) {
			moved = step
		} else if step.at.Sub(moved.at) >= standstill && step.since(moved) <= all/standstillPart {
			return true
		}
	}
	return false
}
