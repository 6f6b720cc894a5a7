package portmap

import (
	"context"
	"errors"
	"net/netip"
	"testing"

	"github.com/huin/goupnp/soap"
)

// An oldRouter takes only mappings that never end.
type oldRouter struct {
	forwarder
	mapped bool
}

func (r *oldRouter) AddPortMappingCtx(_ context.Context, _ string, _ uint16, _ string, _ uint16, _ string, _ bool, _ string, seconds uint32) error {
	if r.mapped = seconds == 0; r.mapped {
		return nil
	}
	refusal := new(soap.SOAPFaultError)
	refusal.Detail.UPnPError.Errorcode = upnpPermanentOnly
	return refusal
}

func TestNoPortIsOpenedForGood(t *testing.T) {
	router := new(oldRouter)
	if _, err := add(t.Context(), router, netip.MustParseAddrPort("127.0.0.1:7440"), 7440, lease); !errors.Is(err, errPermanentOnly) || silent(err) || router.mapped {
		t.Errorf("mapped: %t, with the error %v", router.mapped, err)
	}
}

// A line accepts mappings whether or not it is in use. It can't answer a question whose answer is "?".
type line struct {
	status, addr    string
	refuses, mapped bool
}

func (l *line) AddPortMappingCtx(context.Context, string, uint16, string, uint16, string, bool, string, uint32) error {
	if l.mapped = !l.refuses; l.refuses {
		return new(soap.SOAPFaultError)
	}
	return nil
}

func (l *line) DeletePortMappingCtx(context.Context, string, uint16, string) error {
	l.mapped = false
	return nil
}

func say(answer string) (string, error) {
	if answer == "?" {
		return "", new(soap.SOAPFaultError)
	}
	return answer, nil
}

func (l *line) GetExternalIPAddressCtx(context.Context) (string, error) { return say(l.addr) }

func (l *line) GetStatusInfoCtx(context.Context) (status, _ string, _ uint32, err error) {
	status, err = say(l.status)
	return status, "", 0, err
}

const seen = "192.0.2.1"

var wayOut = route{seenAt: netip.MustParseAddr(seen)}

func TestThePortIsMappedOnlyOnTheLineInUse(t *testing.T) {
	for name, c := range map[string]struct{ unused, used line }{
		"one is disconnected":       {line{status: "Disconnected", addr: "0.0.0.0"}, line{status: "Connected", addr: seen}},
		"both are connected":        {line{status: "Connected", addr: "10.1.1.1"}, line{status: "Connected", addr: seen}},
		"one has no address":        {line{status: "Connected"}, line{status: "Connected", addr: "10.1.1.1"}},
		"behind a second router":    {line{status: "Disconnected", addr: "10.1.1.2"}, line{status: "Connected", addr: "10.1.1.1"}},
		"both show the one address": {line{status: "Unconfigured", addr: seen}, line{status: "Connected", addr: seen}},
		"neither has a status":      {line{status: "?", addr: "10.1.1.1"}, line{status: "?", addr: seen}},
		"the used one says nothing": {line{status: "Disconnected", addr: "?"}, line{status: "?", addr: "?"}},
		"the used one refuses":      {line{status: "Disconnected"}, line{status: "Connected", addr: seen, refuses: true}},
	} {
		for _, lines := range [][]forwarder{{&c.unused, &c.used}, {&c.used, &c.unused}} {
			_, err := (&upnp{route: wayOut, forwarders: lines}).forward(t.Context(), wayOut, 7440, lease)
			if c.unused.mapped || c.used.mapped == c.used.refuses || (err != nil) != c.used.refuses {
				t.Errorf("%s: the unused line is %+v and the used one %+v, with the error %v", name, c.unused, c.used, err)
			}
		}
	}
}

func TestTheMappingFollowsARouterThatChangesLines(t *testing.T) {
	first, second := &line{status: "Connected", addr: seen}, &line{status: "Disconnected"}
	u := &upnp{route: wayOut, forwarders: []forwarder{first, second}}
	if _, err := u.forward(t.Context(), wayOut, 7440, lease); err != nil || !first.mapped {
		t.Fatalf("the first line is %+v, with the error %v", first, err)
	}
	*first, *second = line{status: "Disconnected"}, line{status: "Connected", addr: seen}
	if _, err := u.forward(t.Context(), wayOut, 7440, lease); err != nil || !second.mapped {
		t.Fatalf("the second line is %+v, with the error %v", second, err)
	}
	if _, err := u.forward(t.Context(), wayOut, 7440, 0); err != nil || second.mapped {
		t.Errorf("the port was not given back: %v", err)
	}
}

// A plainRouter can't translate ports.
type plainRouter struct{ forwarder }

func (plainRouter) AddPortMappingCtx(_ context.Context, _ string, outside uint16, _ string, inside uint16, _ string, _ bool, _ string, _ uint32) error {
	if outside == inside {
		return nil
	}
	refusal := new(soap.SOAPFaultError)
	refusal.Detail.UPnPError.Errorcode = 724
	return refusal
}

func TestARouterThatDemandsEqualPortsGetsThem(t *testing.T) {
	if port, err := add(t.Context(), plainRouter{}, netip.MustParseAddrPort("127.0.0.1:7440"), 443, lease); err != nil || port != 7440 {
		t.Errorf("it maps port %d, with the error %v", port, err)
	}
}
