package houses

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"baton/internal/core/geometry"
	"baton/internal/core/network"
	"baton/internal/core/opening"
	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
)

type inMemory []byte

func (m inMemory) ReadAt(p []byte, off int64) error {
	copy(p, m[off:])
	return nil
}

func (m inMemory) sums(g geometry.Geometry) func(stripe int) ([]uint64, error) {
	return func(stripe int) (sums []uint64, _ error) {
		for index := g.FirstRow(stripe) * g.Data; index < min(g.FirstRow(stripe+1)*g.Data, g.Pieces()); index++ {
			span := g.Span(index)
			sums = append(sums, opening.PieceSum(m[span.Offset:][:span.Length]))
		}
		return sums, nil
	}
}

func TestOnlyAllTheFilesOpenAProofsKey(t *testing.T) {
	t.Parallel()
	c := ct.Start(t, cluster.Options{Relays: 3, Users: []string{"alice", "bob"}})
	zeros, dir := make(inMemory, 20<<20), t.TempDir()
	image := inMemory(bytes.Clone(zeros))
	copy(image[len(image)/2:], "a secret between the ranges")
	source, proof := filepath.Join(dir, "image"), filepath.Join(dir, "proof")
	ct.Check(t, os.WriteFile(source, image, 0o600))
	id := run(t, c.User("alice"), "send", source, "--to", "bob").Delivery
	ct.Must(c.User("bob").Receive(t.Context(), id, t.TempDir()))(t)
	net := ct.Must(network.Parse(ct.Must(os.ReadFile(c.NetworkFile))(t)))(t)

	for _, maker := range []string{"alice", "bob"} {
		run(t, c.User(maker), "proof", id, "--out", proof, "--with-files")
		r, o, err := opening.VerifyProof(ct.Must(os.ReadFile(proof))(t), net)
		ct.Check(t, err)
		g := r.Admitted.Geometry
		lockOf := func(files inMemory) opening.Lock {
			return ct.Must(opening.NewLock(g, ct.Must(opening.Sample(r.ID, files, g.ContentBytes))(t), files.sums(g)))(t)
		}
		right, guess := lockOf(image), lockOf(zeros)
		ct.Check(t, ct.Want("the guess has the same ranges", guess.Sample, right.Sample))
		for _, lock := range []opening.Lock{{Sample: guess.Sample}, guess} {
			if _, err := o.Unlock(r, lock); !errors.Is(err, opening.ErrLocked) {
				t.Errorf("a file of zeros, on %s's proof: %v", maker, err)
			}
		}
		ct.Must(o.Unlock(r, right))(t)
	}
}
