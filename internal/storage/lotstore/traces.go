package lotstore

import (
	"errors"
	"io/fs"
	"slices"
	"strings"
)

// A trace is an empty file that stands for a lot which was deleted while the ledger could not be saved. It shows
// [LacksAll] what the lot's file would have shown: that the folder is the relay's store. It takes no lot off the ledger.
const traceSuffix = ".gone"

// replaceByTrace removes a lot's file. It leaves a trace only where that file was, and so never on a bare mount point.
func (s *Store) replaceByTrace(name fileName) {
	_, err := s.FS.Size(name.String())
	if s.remove(name); err != nil {
		return
	}
	trace := name.String() + traceSuffix
	err = s.FS.SyncAfter(func() error {
		f, err := s.FS.Create(trace, WriteWarm, 0, 0)
		if err != nil {
			return err
		}
		return f.Close()
	})
	if err != nil {
		s.Log.Warn("could not note in the store that a lot was deleted", "err", err)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.traces = append(s.traces, trace)
}

func tracesAmong(files []string) []string {
	return slices.DeleteFunc(slices.Clone(files), func(file string) bool { return !strings.HasSuffix(file, traceSuffix) })
}

// settleLedger compacts the ledger, and then removes the traces that this has made needless.
func (s *Store) settleLedger() error {
	s.mu.Lock()
	traces := s.traces
	s.traces = nil
	s.mu.Unlock()
	err := s.ledger.compact()
	if err == nil {
		traces = slices.DeleteFunc(traces, func(trace string) bool {
			err := s.FS.Remove(trace)
			return err == nil || errors.Is(err, fs.ErrNotExist)
		})
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.traces = append(s.traces, traces...)
	return err
}
