package save

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"baton/internal/core/fault"
	"baton/internal/core/listing"
)

const pieceBytes = 1 << 20

// A pausedBrowser takes one write for each value on takes.
type pausedBrowser struct {
	Downloads
	takes   chan error
	taken   []byte // the first byte of each
	aborted atomic.Bool
}

func (b *pausedBrowser) Begin(context.Context, string, int64) (Stream, error) { return b, nil }
func (b *pausedBrowser) Close(context.Context) error                          { return nil }
func (b *pausedBrowser) Abort()                                               { b.aborted.Store(true) }

func (b *pausedBrowser) Write(ctx context.Context, p []byte) error {
	select {
	case err := <-b.takes:
		b.taken = append(b.taken, p[0])
		return err
	case <-ctx.Done():
		return ctx.Err()
	}
}

func TestAPausedDownloadHoldsBackTheWrites(t *testing.T) {
	for _, end := range []string{"the user stops the page", "the browser cancels"} {
		synctest.Test(t, func(t *testing.T) {
			const room = (horizonBytes+backlogBytes)/pieceBytes + 1
			ctx, stop := context.WithCancel(t.Context())
			defer stop()
			browser := &pausedBrowser{takes: make(chan error)}
			d, _ := Download(ctx, browser, &listing.Listing{Name: "film", Entries: []listing.Entry{{Kind: listing.File, Size: 2 * room * pieceBytes}}})
			defer d.Close()
			var written atomic.Int64
			failed := make(chan error)
			go func() {
				for i, piece := 0, make([]byte, pieceBytes); ; i++ {
					piece[0] = byte(i ^ 1) // each pair comes in the wrong order
					if err := d.WriteAt(piece, int64(i^1)*pieceBytes); err != nil {
						failed <- err
						return
					}
					written.Add(1)
				}
			}()
			for range 3 {
				browser.takes <- nil
			}
			if synctest.Wait(); written.Load() != room+3 || string(browser.taken) != "\x00\x01\x02" {
				t.Fatalf("%d pieces were written, and the browser has %v", written.Load(), browser.taken)
			}
			if end == "the browser cancels" {
				browser.takes <- errors.New("cancelled")
			} else {
				stop()
			}
			err := <-failed
			if _, commitErr := d.Commit(t.Context(), nil); commitErr == nil || !browser.aborted.Load() || fault.Local.Has(err) != (end == "the browser cancels") {
				t.Fatalf("when %s, a write gives %v, the commit %v, and aborted is %v", end, err, commitErr, browser.aborted.Load())
			}
		})
	}
}
