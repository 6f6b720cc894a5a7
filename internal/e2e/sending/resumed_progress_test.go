package sending

import (
	"context"
	"testing"
	"time"

	"baton"
	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
	"baton/internal/lab/kit/console"
)

// The page copies this progress into a send's row.
func TestAResumedSendDoesNotShowAllAsUploadedAtOnce(t *testing.T) {
	console.Play(t, cluster.Options{Relays: 4}, func(c console.Console) {
		const size = 24e6
		c.Write("master", size)
		client := ct.Client(c, c.User("alice"))
		send := func(ctx context.Context, uploading func(baton.Progress)) error {
			ctx, stop := baton.Observe(c.User("alice").Context(ctx), baton.Observer{Timeout: time.Minute, Progress: func(p baton.Progress) {
				if p.Phase == "uploading" {
					uploading(p)
				}
			}})
			defer stop()
			_, err := client.Send(ctx, baton.SendOptions{Paths: []string{c.Path("master")}, To: baton.Who{People: []string{"bob"}}, Limit: size / 25})
			return err
		}
		ctx, stop := context.WithCancel(c.Context())
		defer stop()
		err := send(ctx, func(p baton.Progress) {
			if p.Done > size/6 {
				stop()
			}
		})
		console.Equal(c, "whether the first send was stopped", err != nil && ctx.Err() != nil, true)

		began, full := time.Now(), time.Hour
		ct.Check(c, send(c.Context(), func(p baton.Progress) {
			if p.Done == p.Total {
				full = min(full, time.Since(began))
			}
		}))
		if took := time.Since(began); full < took/2 {
			c.Errorf("the upload took %s, and showed 100%% after %s", took, full)
		}
	})
}
