package relay_test

import (
	"context"
	"fmt"
	"net/http"
	"runtime/pprof"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"baton/internal/connect/transport"
	"baton/internal/core/wire"
)

var runs atomic.Int64

// traced calls run, and returns a function that gives the stacks of the goroutines that it has left behind.
func traced(ctx context.Context, run func(context.Context)) (leftovers func() string) {
	label := fmt.Sprint(runs.Add(1))
	pprof.Do(ctx, pprof.Labels("run", label), run)
	return func() (stacks string) {
		var profile strings.Builder
		_ = pprof.Lookup("goroutine").WriteTo(&profile, 1) // a builder takes all
		for stack := range strings.SplitSeq(profile.String(), "\n\n") {
			shared := strings.Contains(stack, "os.(*rawConn).Read") // the process has one queue of disk requests
			if strings.Contains(stack, fmt.Sprintf(`"run":%q`, label)) && !shared {
				stacks += stack + "\n\n"
			}
		}
		return stacks
	}
}

// checkEnded fails the test if a goroutine goes on. One that has been told to end may need a turn on a busy core.
func checkEnded(t *testing.T, leftovers func() string) {
	const looks = 500
	for look := 0; leftovers() != ""; look++ {
		if look == looks {
			t.Errorf("goroutines outlive the relay:\n%s", leftovers())
			return
		}
		time.Sleep(10 * time.Millisecond)
	}
}

// The relay's announcement is a call that it gives up as it stops, and that the keeper never answers.
func TestARelayLeavesNoCallBehindWhenItStops(t *testing.T) {
	t.Parallel()
	r := newRig(t, 60)
	a, keeper := r.add(nil, capped), r.add(nil)
	keeper.stop()
	called := keeper.hang()
	r.parcel(2, 1, 2, 4096, 1).store(0, a)
	<-called
	a.stop()
}

// hang takes the place of a stopped relay, and answers nothing. It reports the first call.
func (n *node) hang() <-chan struct{} {
	t, called := n.rig.t, make(chan struct{})
	report := sync.OnceFunc(func() { close(called) })
	listener, err := transport.Listen(t.Context(), n.Addr)
	check(t, err)
	server := transport.Server{Key: n.Key, Line: new(transport.Line), MaxConns: 100, Log: quiet}
	server.Handler = http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		if request.URL.Path == wire.Announce.Path {
			report()
		}
		<-t.Context().Done()
	})
	var serving sync.WaitGroup
	serving.Go(func() { _ = server.Serve(t.Context(), listener) })
	t.Cleanup(serving.Wait)
	return called
}
