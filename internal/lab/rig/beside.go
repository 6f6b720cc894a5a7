package rig

import (
	"context"
	"io"
	"net"

	"baton/internal/lab/rig/links"
)

// flowBeside runs the connection of [Users.Beside] until the result is called, which returns the bytes that arrived.
func (r *run) flowBeside(ctx context.Context, t *traveller) func() int64 {
	if !r.Users.Beside {
		return func() int64 { return 0 }
	}
	from, to := r.ports[0], t.port
	if t.sends() {
		from, to = to, from
	}
	out, in, err := connectByCubic(ctx, from, to)
	if r.check(err); err != nil {
		return func() int64 { return 0 }
	}
	arrived := make(chan int64)
	go pour(out)
	go func() {
		n, _ := io.Copy(io.Discard, in) // it ends by being closed
		arrived <- n
	}()
	return func() int64 {
		_, _ = in.Close(), out.Close()
		return <-arrived
	}
}

func connectByCubic(ctx context.Context, from, to *links.Port) (out, in net.Conn, err error) {
	if err := links.UseCubic(ctx, from, to); err != nil {
		return nil, nil, err
	}
	var listener net.Listener
	if err := to.Inside(func() (err error) {
		listener, err = net.ListenTCP("tcp4", &net.TCPAddr{IP: net.ParseIP(to.Addr)})
		return err
	}); err != nil {
		return nil, nil, err
	}
	defer listener.Close()
	if err := from.Inside(func() (err error) {
		out, err = new(net.Dialer).DialContext(ctx, "tcp4", listener.Addr().String())
		return err
	}); err != nil {
		return nil, nil, err
	}
	in, err = listener.Accept()
	return out, in, err
}
