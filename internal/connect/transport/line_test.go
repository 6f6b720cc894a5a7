package transport

import (
	"io"
	"net"
	"testing"
	"testing/synctest"
	"time"
)

func TestSmallWritesPassTheQueueButNotTheLimit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const limit, small = 100_000, 500
		line := NewLine(limit, 0)
		open := func() *socket {
			near, far := net.Pipe()
			go io.Copy(io.Discard, far) //nolint:errcheck // it ends with the pipe
			s := newSocket(near, line)
			t.Cleanup(func() { _ = s.Close() })
			return s
		}
		began := time.Now()
		go open().Write(make([]byte, limit)) //nolint:errcheck // it only fills the link
		synctest.Wait()
		s := open()
		if _, _ = s.Write(make([]byte, small)); time.Since(began) > 0 {
			t.Errorf("a small write waited %s", time.Since(began))
		}
		for range 10 * limit / small {
			_, _ = s.Write(make([]byte, small))
		}
		if took := time.Since(began); took < 10*time.Second {
			t.Errorf("small writes moved 11 s worth of bytes in %s", took)
		}
	})
}
