package operate

import (
	"context"
	"errors"
	"log/slog"
	"net/http"
	"strings"
	"sync"
	"testing"

	"baton/internal/connect/transport"
	"baton/internal/core/identity"
	"baton/internal/core/network"
	"baton/internal/core/wire"
	"baton/internal/remote/follow"
	"baton/internal/storage/nodedir"
)

// nodeIn returns a record node's folder, at whose address something answers with state. callBack is the result of
// its calls back.
func nodeIn(t *testing.T, state wire.NodeState, callBack error) *nodedir.Node {
	listener, err := transport.Listen(t.Context(), "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	node, mux := &nodedir.Node{Role: nodedir.Record, Dir: t.TempDir(), Key: identity.NewKey(), Listen: listener.Addr().String()}, http.NewServeMux()
	transport.Handle(mux, wire.RecordState, func(context.Context, identity.ID, wire.None) (wire.NodeState, error) { return state, nil })
	transport.Handle(mux, wire.RecordCallBack, func(context.Context, identity.ID, wire.None) (wire.None, error) { return wire.None{}, callBack })
	server := transport.Server{Key: node.Key, Line: new(transport.Line), Handler: mux, MaxConns: 16, Log: slog.New(slog.DiscardHandler)}
	var serving sync.WaitGroup
	serving.Go(func() { _ = server.Serve(t.Context(), listener) })
	t.Cleanup(serving.Wait)
	return node
}

// surveyWithout returns a survey that only the node's peers have answered. callBack is the result of their calls back.
func surveyWithout(t *testing.T, node *nodedir.Node, callBack error) follow.Survey {
	answers := []follow.Answer{{Peer: network.Peer{ID: node.Key.ID(), Addr: "studio.example:1"}, Err: errors.New("no answer")}}
	for range 4 {
		answers = append(answers, follow.Answer{Peer: nodeIn(t, wire.NodeState{}, callBack).Local()})
	}
	node.Network = &network.Network{Records: answering(follow.Survey{Nodes: answers})}
	return follow.Survey{Nodes: answers}
}

func TestOldConnectionsDoNotShowThatARecordNodeIsReached(t *testing.T) {
	node := nodeIn(t, wire.NodeState{Stage: wire.Serving}, nil)
	if got := checkReachability(t.Context(), node, surveyWithout(t, node, wire.Unreachable.Refuse("shut"))); got.Result != problem {
		t.Errorf("nobody can connect, and doctor finds %+v", got)
	}
}

func TestItsPeersCallsDecideWhetherARecordNodeIsReached(t *testing.T) {
	for unreached, want := range map[bool]verdict{false: warned, true: problem} {
		node := nodeIn(t, wire.NodeState{Stage: wire.Serving, Unreached: unreached}, nil)
		got := checkReachability(t.Context(), node, surveyWithout(t, node, nil))
		if got.Result != want || strings.Contains(got.Hint, "--addr studio.example:1") != unreached {
			t.Errorf("unreached is %v, and doctor finds %+v", unreached, got)
		}
		if err := recordHealth(t.Context(), node); (err != nil) != unreached {
			t.Errorf("unreached is %v, and the health check gives %v", unreached, err)
		}
	}
}

func TestARecordNodeIsUnhealthyBehindAShutFirewallOrWithoutItsLine(t *testing.T) {
	node := nodeIn(t, wire.NodeState{Stage: wire.Serving}, nil)
	survey := surveyWithout(t, node, wire.Unreachable.Refuse("shut"))
	if err := recordHealth(t.Context(), node); !errors.Is(err, errShut) {
		t.Errorf("nobody can connect, and the health check gives %v", err)
	}
	survey.Nodes[0].Err = nil
	if got := checkReachability(t.Context(), node, survey); got.Result != problem {
		t.Errorf("only its own machine can connect, and doctor finds %+v", got)
	}
	node = nodeIn(t, wire.NodeState{Stage: wire.Serving, CutOff: true}, nil)
	if surveyWithout(t, node, nil); recordHealth(t.Context(), node) == nil {
		t.Error("a node that is cut off is healthy")
	}
}
