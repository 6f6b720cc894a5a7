package portmap

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"net/http"
	"net/netip"
	"net/url"
	"time"

	"github.com/huin/goupnp"
	igd "github.com/huin/goupnp/dcps/internetgateway2"
	"github.com/huin/goupnp/httpu"
	"github.com/huin/goupnp/soap"
	"github.com/huin/goupnp/ssdp"
)

// The errors of UPnP that are told apart.
const (
	upnpConflict      = 718
	upnpPermanentOnly = 725
)

// errPermanentOnly declines a mapping that would stay after a relay was killed, and lead to whatever gets its address next.
var errPermanentOnly = errors.New("it opens ports only for good, so forward this one yourself")

// lanClient uses no proxy, follows no redirect, and keeps no connection.
var lanClient = http.Client{
	Transport: &http.Transport{DisableKeepAlives: true}, Timeout: 2 * timeout,
	CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
}

func init() { goupnp.HTTPClientDefault = &lanClient }

// A forwarder is any of a gateway's services that map ports.
type forwarder interface {
	AddPortMappingCtx(ctx context.Context, remote string, outside uint16, protocol string, inside uint16, client string, enabled bool, description string, seconds uint32) error
	DeletePortMappingCtx(ctx context.Context, remote string, outside uint16, protocol string) error
}

// upnp is the Internet Gateway Device protocol, of version 1 or 2.
type upnp struct {
	route      route
	forwarders []forwarder // found there
}

func (*upnp) name() string { return "UPnP" }

func (u *upnp) forward(ctx context.Context, r route, outside uint16, lease time.Duration) (port uint16, err error) {
	if u.route != r || len(u.forwarders) == 0 {
		u.route, u.forwarders = r, discover(ctx, r)
	}
	err = errNoAnswer
	for _, f := range u.forwarders {
		if lease == 0 {
			return 0, f.DeletePortMappingCtx(ctx, "", outside, "TCP")
		}
		if port, err = add(ctx, f, r.inside, outside, lease); err == nil {
			u.forwarders = []forwarder{f}
			return port, nil
		}
	}
	u.forwarders = nil // a router that restarts may serve at another port
	return 0, err
}

func add(ctx context.Context, f forwarder, inside netip.AddrPort, outside uint16, lease time.Duration) (_ uint16, err error) {
	const tries, firstFree = 4, 20000
	for range tries {
		err = f.AddPortMappingCtx(ctx, "", outside, "TCP", inside.Port(), inside.Addr().String(), true, "baton relay", uint32(lease.Seconds()))
		refusal, refused := errors.AsType[*soap.SOAPFaultError](err)
		if !refused {
			return outside, err
		}
		err = fmt.Errorf("refused with error %d", refusal.Detail.UPnPError.Errorcode)
		switch refusal.Detail.UPnPError.Errorcode {
		case upnpConflict:
			outside = firstFree + rand.N[uint16](firstFree)
		case upnpPermanentOnly:
			return 0, errPermanentOnly
		default:
			return 0, err
		}
	}
	return 0, err
}

// discover searches the network segment that leads to the gateway. Any device there may answer, so it follows only
// addresses at the gateway itself.
func discover(ctx context.Context, r route) (found []forwarder) {
	const sends = 2
	client, err := httpu.NewHTTPUClientAddr(r.inside.Addr().String())
	if err != nil {
		return nil
	}
	defer client.Close()
	search, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	answers, _ := ssdp.RawSearch(search, client, ssdp.UPNPRootDevice, sends) //nolint:bodyclose // they are datagrams
	atGateway := func(u *url.URL) bool {
		return u.Scheme == "http" && net.ParseIP(u.Hostname()).Equal(r.gateway.AsSlice())
	}
	for _, answer := range answers {
		location, err := answer.Location()
		if err != nil || !atGateway(location) {
			continue
		}
		root, err := goupnp.DeviceByURLCtx(ctx, location)
		if err != nil {
			continue
		}
		for _, kind := range []struct {
			urn  string
			wrap func(goupnp.ServiceClient) forwarder
		}{
			{igd.URN_WANIPConnection_2, func(c goupnp.ServiceClient) forwarder { return &igd.WANIPConnection2{ServiceClient: c} }},
			{igd.URN_WANIPConnection_1, func(c goupnp.ServiceClient) forwarder { return &igd.WANIPConnection1{ServiceClient: c} }},
			{igd.URN_WANPPPConnection_1, func(c goupnp.ServiceClient) forwarder { return &igd.WANPPPConnection1{ServiceClient: c} }},
		} {
			services, _ := goupnp.NewServiceClientsFromRootDevice(root, location, kind.urn)
			for _, service := range services {
				if service.SOAPClient.HTTPClient = lanClient; atGateway(&service.SOAPClient.EndpointURL) {
					found = append(found, kind.wrap(service))
				}
			}
		}
	}
	return found
}
