package tlsrecord

import (
	"errors"
	"io"
	"os"
	"slices"
)

// A reader's buffer doubles while reads fill it, from room for two records up to maxBatchBytes.
const leastBatchBytes, maxBatchBytes = 2 * (headBytes + maxSealedBytes), 512 << 10

// A Reader gives the contents of a server's records. All that has arrived while it was busy is its next batch.
type Reader struct {
	from    io.Reader
	open    func(State, []byte) (int, error)
	state   State
	buffer  []byte
	plain   []byte // opened, and not yet read
	sealed  []byte // not yet opened
	failure error
}

// NewReader reads from a connection of which crypto/tls has read the handshake and no more. open does what [Open] does.
func NewReader(from io.Reader, state State, open func(State, []byte) (int, error)) *Reader {
	return &Reader{from: from, open: open, state: state, buffer: make([]byte, leastBatchBytes)}
}

// Read can go on after a deadline, and after no other error.
func (r *Reader) Read(p []byte) (int, error) {
	for len(r.plain) == 0 && len(p) > 0 {
		if r.failure != nil {
			return 0, r.failure
		} else if err := r.advance(); errors.Is(err, os.ErrDeadlineExceeded) {
			return 0, err
		} else if err != nil {
			r.failure = err
		}
	}
	return r.ReadReady(p), nil
}

// ReadReady is Read for what is opened already. It may return nothing.
func (r *Reader) ReadReady(p []byte) int {
	n := copy(p, r.plain)
	r.plain = r.plain[n:]
	return n
}

// advance opens the whole records that it has, or else reads more.
func (r *Reader) advance() error {
	records, length, err := whole(r.sealed)
	if err != nil {
		return err
	} else if records > 0 {
		n, err := r.open(r.state, r.sealed[:length])
		r.plain, r.sealed = r.sealed[:n], r.sealed[length:]
		r.state.Sequence += uint64(records) // no connection lives for 2^64 records
		return err
	}
	kept := copy(r.buffer, r.sealed)
	n, err := r.from.Read(r.buffer[kept:])
	if r.sealed = r.buffer[:kept+n]; len(r.sealed) == len(r.buffer) && len(r.buffer) < maxBatchBytes {
		r.buffer = slices.Grow(r.buffer, len(r.buffer))[:2*len(r.buffer)]
	}
	if n > 0 {
		return nil // the next read repeats any error
	} else if errors.Is(err, io.EOF) && kept > 0 {
		return io.ErrUnexpectedEOF
	}
	return err
}
