package sender

import (
	"os"
	"sync"

	"baton/internal/core/opening"
	"baton/internal/home/memo"
)

// remember keeps, beside the upload, what ties a later proof to the files, which the
// sender may delete at the handoff. A rerun finds the listing there too. The caller says how the upload has ended.
func (s *send) remember() (ended func(handedOff bool)) {
	id, size, encoded, first := s.attempt.id(), s.attempt.terms().Geometry.ContentBytes, s.listing, s.source
	keep := func(contents opening.Contents) error {
		m, err := memo.Open(s.Home, id)
		if err == nil {
			err = m.KeepListing(encoded)
		}
		if err != nil {
			return err
		}
		sample, err := opening.Sample(id, contents, size)
		if err != nil {
			return err
		}
		return m.KeepSample(sample)
	}
	var keeping sync.WaitGroup
	var err error
	keeping.Go(func() { err = keep(first) })
	return func(handedOff bool) {
		if keeping.Wait(); !handedOff {
			if s.attempt == nil {
				_ = os.RemoveAll(s.Home.WorkPath(memo.Kind, id.String())) // what stays means nothing
			}
			return
		}
		if first != s.source { // the files were touched, and scanned again
			err = keep(s.source)
		}
		if err != nil {
			s.Progress.Warn("this home won't be able to save a proof with the files: " + err.Error())
		}
	}
}
