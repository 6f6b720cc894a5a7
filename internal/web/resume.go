package web

import (
	"bytes"
	"encoding/json"
	"slices"

	"baton"
)

// sameWork reports whether one job would resume where the other stopped. The jobs are compared in their stored form,
// in which an empty list equals a missing one.
func sameWork(a, b job) bool {
	stored := func(j job) string {
		data, _ := json.Marshal(j.work()) // a job has nothing that JSON can't hold
		return string(data)
	}
	return stored(a) == stored(b)
}

// work returns j without what may change from one run to the next.
func (j job) work() job {
	j.Limit = 0
	if j.Send != nil {
		send := *j.Send
		send.To = slices.SortedFunc(slices.Values(send.To), func(a, b baton.ID) int { return bytes.Compare(a[:], b[:]) })
		send.Again, send.Second, send.Amended, send.Added, send.Called, send.Unnamed = false, false, "", houses{}, nil, nil
		send.Despite, send.Forgone, send.AmendedBefore = houses{}, houses{}, false
		j.Send = &send
	}
	if j.Receive != nil {
		receive := *j.Receive
		receive.Signed, receive.Later, receive.Update, receive.Earlier = false, false, false, nil
		j.Receive = &receive
	}
	return j
}

func samePathsAndHouses(a, b job) bool {
	only := func(s *sendJob) job { return job{Send: &sendJob{To: s.To, Teams: s.Teams, ToLinks: s.ToLinks}} }
	return slices.Equal(a.paths(), b.paths()) && sameWork(only(a.Send), only(b.Send))
}

// takesAllOf reports whether, given the same paths, s sends every file that other would send, under the same name.
func (s *sendJob) takesAllOf(other *sendJob) bool {
	onlyHere := func(pattern string) bool { return !slices.Contains(other.Exclude, pattern) }
	return s.Name == other.Name && !slices.ContainsFunc(s.Exclude, onlyHere) && (s.Symlinks == other.Symlinks || other.Symlinks == baton.RefuseSymlinks)
}
