package portmap

import (
	"context"
	"strings"
	"time"

	natpmp "github.com/jackpal/go-nat-pmp"
)

// natPMP is RFC 6886.
type natPMP struct{}

func (natPMP) name() string { return "NAT-PMP" }

func (natPMP) forward(_ context.Context, r route, outside uint16, lease time.Duration) (uint16, error) {
	if lease == 0 {
		outside = 0
	}
	client := natpmp.NewClientWithLocalAndTimeout(r.gateway.AsSlice(), r.inside.Addr().AsSlice(), timeout)
	result, err := client.AddPortMappingWithDuration("tcp", int(r.inside.Port()), int(outside), lease)
	if err != nil && strings.HasPrefix(err.Error(), "Timed out") { // the library has no other sign of silence
		return 0, errNoAnswer
	} else if err != nil {
		return 0, err
	}
	return result.MappedExternalPort, nil
}
