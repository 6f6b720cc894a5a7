package wire

// EchoBytes fill a dozen packets of the largest usual size.
const EchoBytes = 16 << 10

// Echo is served by relays and record nodes, and returns its request. It shows
// that full packets get through, both ways.
var Echo = Call[[]byte, []byte]{"/v2/echo", EchoBytes + 16, EchoBytes + 16}
