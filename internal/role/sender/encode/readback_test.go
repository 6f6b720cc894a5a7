package encode

import (
	"context"
	"errors"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sync/errgroup"

	"baton/internal/core/digest"
)

// A share has one byte in each row, and a cache that keeps whatever was read, and the row after it, until it is refreshed.
type share struct {
	versions   [][]byte // all that it has had, the present one last
	cached     map[int]byte
	sent       []byte
	reads      int
	beforeRead func()
}

func newShare(rows int) *share {
	return &share{versions: [][]byte{make([]byte, rows)}, cached: map[int]byte{}, sent: make([]byte, rows), beforeRead: func() {}}
}

func (s *share) read(row int) byte {
	s.beforeRead()
	s.reads++
	for ahead := row; ahead < min(row+2, len(s.sent)); ahead++ {
		if _, has := s.cached[ahead]; !has {
			s.cached[ahead] = s.versions[len(s.versions)-1][ahead]
		}
	}
	return s.cached[row]
}

func (s *share) IsUnlisted(int) bool { return false }

func (s *share) Peek(_ context.Context, row int) (digest.Hash, error) {
	return digest.Hash{1, s.read(row)}, nil
}

func (s *share) Compare(_ context.Context, row int) error {
	if s.read(row) != s.sent[row] {
		return ErrChanged
	}
	return nil
}

// send uploads the rows in order, after those of an earlier run, and calls carry for each.
func (s *share) send(ctx context.Context, order []int, carry func()) error {
	rows := make([]RowCheck, len(s.sent))
	for row := range rows {
		earlier := !slices.Contains(order, row)
		rows[row] = RowCheck{Twice: true, Encoded: earlier, Owed: earlier}
	}
	b := NewReadBack(s, rows, func() { clear(s.cached) }, func() {})
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return errors.Join(b.MeetUpload(ctx), b.Compare(ctx, 0, len(rows))) })
	group.Go(func() error {
		for _, row := range order {
			err := b.Encode(row, func() (digest.Hash, error) {
				s.sent[row] = s.read(row)
				return digest.Hash{1, s.sent[row]}, nil
			})
			if err != nil {
				return err
			}
			carry()
		}
		return nil
	})
	return group.Wait()
}

func rowsFrom(first, end int) (rows []int) {
	for row := first; row < end; row++ {
		rows = append(rows, row)
	}
	return rows
}

func TestWhatIsSentIsOneVersionOfASourceThatIsEditedUnseen(t *testing.T) {
	refused := 0
	for seed := range uint64(3000) {
		rng := rand.New(rand.NewPCG(seed, 1))
		rows := 1 + rng.IntN(8)
		s, order := newShare(rows), rowsFrom(rng.IntN(2)*rng.IntN(rows+1), rows)
		if seed%3 == 0 {
			rng.Shuffle(len(order), func(i, j int) { order[i], order[j] = order[j], order[i] })
		}
		s.beforeRead = func() {
			if rng.IntN(2*rows) == 0 {
				next, number := slices.Clone(s.versions[len(s.versions)-1]), byte(len(s.versions))
				next[rng.IntN(rows)], next[rng.IntN(rows)] = number, number
				s.versions = append(s.versions, next)
			}
		}
		switch err := s.send(t.Context(), order, runtime.Gosched); {
		case errors.Is(err, ErrChanged) && len(s.versions) > 1:
			refused++
		case err != nil:
			t.Fatalf("seed %d: %v", seed, err)
		case !slices.ContainsFunc(s.versions, func(version []byte) bool { return slices.Equal(version, s.sent) }):
			t.Fatalf("seed %d: %v was sent, and the source had %v", seed, s.sent, s.versions)
		}
	}
	if refused == 0 {
		t.Error("no edit came between two reads")
	}
}

func TestTheSecondReadCostsOnePassAndNoTimeOnAQuickDisk(t *testing.T) {
	const rows, onTheLine, onTheDisk = 100, 4 * time.Second, time.Second
	for _, earlier := range []int{0, 30, 90, 100} {
		synctest.Test(t, func(t *testing.T) {
			s, began, link := newShare(rows), time.Now(), time.NewTicker(onTheLine)
			s.beforeRead = func() { time.Sleep(onTheDisk) }
			if err := s.send(t.Context(), rowsFrom(earlier, rows), func() { <-link.C }); err != nil {
				t.Fatal(err)
			}
			reads := 2*rows - earlier
			floor := max(time.Duration(rows-earlier)*onTheLine, time.Duration(reads)*onTheDisk)
			if took := time.Since(began); s.reads != reads || took > floor+onTheLine {
				t.Errorf("after %d rows, the rest took %d reads and %v; want %d and %v", earlier, s.reads, took, reads, floor)
			}
		})
	}
}
