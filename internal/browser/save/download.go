package save

import (
	"context"
	"errors"
	"io/fs"
	"sync"

	"baton/internal/core/fault"
	"baton/internal/core/listing"
	"baton/internal/files/endpoint"
	"baton/internal/files/tree"
	"baton/internal/system/wait"
)

// A Stream is one of the browser's own downloads. A call that waits for the browser ends with its context.
type Stream interface {
	// Write returns when the browser has room for more.
	Write(ctx context.Context, p []byte) error
	// Close ends the download. The browser may still fail to keep it, and never tells.
	Close(ctx context.Context) error
	// Abort makes the browser drop a download that has not ended.
	Abort()
}

// Downloads are the way to save in any browser. It chooses the file's place and name, and asks before it overwrites one.
type Downloads interface {
	Begin(ctx context.Context, name string, size int64) (Stream, error)
	// AskFor waits until the user shows the page a file. complaint is what was wrong with the last one, or nil.
	AskFor(ctx context.Context, complaint error) (File, error)
}

// backlogBytes is how far the browser may lag before writes wait for it.
const backlogBytes = 16 << 20

// A download is the destination for a package of one file. Pieces wait in it for their turn.
type download struct {
	downloads Downloads
	listing   *listing.Listing
	stream    Stream
	stop      context.CancelFunc
	ended     chan struct{} // is closed when the stream has ended or failed
	failure   error         // of the stream, once ended is closed
	arrived   wait.Signal

	mu      sync.Mutex
	waiting map[int64][]byte // by offset
	spare   [][]byte
	sent    int64
	moved   chan struct{} // is closed and replaced when sent grows
}

// Download begins to save a package of one file as a download, which ends with ctx at the latest.
func Download(ctx context.Context, downloads Downloads, l *listing.Listing) (endpoint.Destination, error) {
	stream, err := downloads.Begin(ctx, l.Name, l.ContentBytes())
	if err != nil {
		return nil, tree.Failure("download", l.Name, err)
	}
	d := &download{
		downloads: downloads, listing: l, stream: stream, ended: make(chan struct{}), arrived: wait.NewSignal(),
		waiting: map[int64][]byte{}, moved: make(chan struct{}),
	}
	ctx, d.stop = context.WithCancel(ctx)
	go func() {
		defer close(d.ended)
		if d.failure = d.pour(ctx); d.failure != nil {
			stream.Abort()
		}
		if ctx.Err() == nil {
			d.failure = tree.Failure("download", l.Name, d.failure)
		}
	}()
	return d, nil
}

// pour gives the browser the pieces in order.
func (d *download) pour(ctx context.Context) error {
	for off, size := int64(0), d.listing.ContentBytes(); off < size; {
		d.mu.Lock()
		piece := d.waiting[off]
		d.mu.Unlock()
		if piece == nil {
			select {
			case <-d.arrived:
				continue
			case <-ctx.Done():
				return context.Cause(ctx)
			}
		}
		if err := d.stream.Write(ctx, piece); err != nil {
			return err
		}
		d.mu.Lock()
		delete(d.waiting, off)
		off += int64(len(piece))
		close(d.moved)
		d.sent, d.spare, d.moved = off, append(d.spare, piece), make(chan struct{})
		d.mu.Unlock()
	}
	return d.stream.Close(ctx)
}

func (*download) Kept(listing.Range) bool { return false }
func (*download) Horizon() int64          { return horizonBytes }

// WriteAt waits only while the browser has not taken pieces whose turn has come, and so never for another write.
func (d *download) WriteAt(p []byte, off int64) error {
	for {
		select {
		case <-d.ended:
			return d.failure
		default:
		}
		moved := d.hold(p, off)
		if moved == nil {
			d.arrived.Raise()
			return nil
		}
		select {
		case <-moved:
		case <-d.ended:
		}
	}
}

// hold keeps a piece for its turn. If there is no room, it returns a channel that is closed when there may be.
func (d *download) hold(p []byte, off int64) <-chan struct{} {
	d.mu.Lock()
	defer d.mu.Unlock()
	if off > d.sent+horizonBytes+backlogBytes {
		return d.moved
	} else if off >= d.sent && d.waiting[off] == nil {
		var room []byte
		if last := len(d.spare) - 1; last >= 0 {
			room, d.spare = d.spare[last], d.spare[:last]
		}
		d.waiting[off] = append(room[:0], p...)
	}
	return nil
}

// ReadAt has only the pieces that are waiting.
func (d *download) ReadAt(p []byte, off int64) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	if len(d.waiting[off]) != len(p) {
		return fs.ErrNotExist
	}
	copy(p, d.waiting[off])
	return nil
}

// Commit asks for the saved file until the user shows the right one. A wrong choice must not cost the download.
func (d *download) Commit(ctx context.Context, check endpoint.Check) (string, error) {
	if err := wait.Until(ctx, d.ended); err != nil {
		return "", err
	} else if d.failure != nil {
		return "", d.failure
	}
	var complaint error
	for {
		file, err := d.downloads.AskFor(ctx, complaint)
		if err != nil {
			return "", err
		} else if complaint = checkSize(file, d.listing); complaint != nil {
			continue
		}
		wrong, err := check(ctx, file, everything(d.listing))
		switch {
		case ctx.Err() != nil:
			return "", errors.Join(context.Cause(ctx), err)
		case err != nil:
			complaint = tree.Failure("read", file.Name(), err)
		case len(wrong) > 0:
			complaint = errDiffers(file)
		default:
			return file.Name(), nil
		}
		complaint = fault.WithHint(complaint, shownHint)
	}
}

func (d *download) Close() error {
	d.stop()
	<-d.ended
	return nil
}
