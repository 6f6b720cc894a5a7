package liar

import (
	"io"
	"sync/atomic"
)

// strand lets outbound-only relays attach, takes their callers, and passes nothing on.
func strand(l *liar) {
	l.front.OnMiddle(func(_ io.Writer, from io.Reader) { _, _ = io.Copy(io.Discard, from) })
}

// meddle lets handshakes and small calls through, so that it passes every check. Of
// the splices that go on, it stalls some and changes the bytes of the others.
func meddle(l *liar) {
	const honestBytes = 8 << 10
	var splices atomic.Int64
	l.front.OnMiddle(func(to io.Writer, from io.Reader) {
		if _, err := io.CopyN(to, from, honestBytes); err != nil {
			return
		}
		if splices.Add(1)%2 == 0 {
			to = io.Discard
		}
		_, _ = to.Write([]byte{0})
		_, _ = io.Copy(to, from)
	})
}
