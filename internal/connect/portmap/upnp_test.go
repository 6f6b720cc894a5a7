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
