package load

import (
	"context"
	"os"
	"path/filepath"
	"slices"

	"baton/internal/core/record"
	"baton/internal/lab/rig/client"
	"baton/internal/lab/rig/history"
)

// recordNodes returns the addresses of the present ones.
func (r *Run) recordNodes() []string {
	r.mu.Lock()
	defer r.mu.Unlock()
	return slices.Clone(r.records)
}

// Replace says that a record node has taken the place of another.
func (r *Run) Replace(oldAddr, newAddr string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.records[slices.Index(r.records, oldAddr)] = newAddr
}

// prove returns the call that saves a proof in file, and notes who signed that.
func (r *Run) prove(d *delivery, user, file string) client.Call {
	c := r.about(d, user, history.Proof, "--out", file)
	c.Then = func(done *history.Command) {
		if proof, err := os.ReadFile(file); done.Code == 0 && err == nil {
			if proved, err := record.VerifyProof(proof, r.network); err == nil {
				done.Epoch = new(int(proved.Signers.Epoch))
			}
		}
	}
	return c
}

func (r *Run) earlyProof(d *delivery) string { return filepath.Join(r.Dir, d.id+".early.proof") }

// VerifyAcross follows [Run.Conclude]. It checks every proof that was saved with the
// network's file as it was at the start, and with last.
func (r *Run) VerifyAcross(ctx context.Context, last string) {
	for _, d := range r.known() {
		r.work.Go(func() {
			late := filepath.Join(r.Dir, d.id+".late.proof")
			if d.proof != nil {
				r.fail(os.WriteFile(late, d.proof, 0o644))
			}
			for _, proof := range []string{r.earlyProof(d), late} {
				for _, file := range []string{r.networkFile, last} {
					if _, err := os.Stat(proof); err == nil {
						c := r.call(d.job.to[0], history.Verify, proof, "--network", file)
						c.Across = true
						r.clients.Once(ctx, c)
					}
				}
			}
		})
	}
	r.work.Wait()
}
