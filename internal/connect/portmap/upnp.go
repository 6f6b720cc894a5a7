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
	"slices"
	"strings"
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
	upnpSamePortsOnly = 724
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

// A forwarder is any of a gateway's services that map ports. A gateway has one for each of its lines.
type forwarder interface {
	AddPortMappingCtx(ctx context.Context, remote string, outside uint16, protocol string, inside uint16, client string, enabled bool, description string, seconds uint32) error
	DeletePortMappingCtx(ctx context.Context, remote string, outside uint16, protocol string) error
	GetExternalIPAddressCtx(ctx context.Context) (string, error)
	GetStatusInfoCtx(ctx context.Context) (status, lastError string, uptime uint32, _ error)
}

// upnp is the Internet Gateway Device protocol, of version 1 or 2.
type upnp struct {
	route      route
	forwarders []forwarder // found there
	held       forwarder   // that made the last mapping
}

func (*upnp) name() string { return "UPnP" }

func (u *upnp) forward(ctx context.Context, r route, outside uint16, lease time.Duration) (port uint16, err error) {
	if lease == 0 {
		return 0, u.held.DeletePortMappingCtx(ctx, "", outside, "TCP")
	}
	if u.route.gateway != r.gateway || u.route.inside != r.inside || len(u.forwarders) == 0 {
		u.route, u.forwarders = r, discover(ctx, r)
	}
	err = errNoAnswer
	for _, f := range inUse(ctx, u.forwarders, r.seenAt) {
		if port, err = add(ctx, f, r.inside, outside, lease); err == nil {
			u.held = f
			return port, nil
		}
	}
	u.forwarders = nil // a router that restarts may serve at another port
	return 0, err
}

// inUse returns the lines that are likeliest to carry this machine's traffic. A line that is not in use may accept a
// mapping all the same, and a router may change lines at any time.
func inUse(ctx context.Context, lines []forwarder, seenAt netip.Addr) (likeliest []forwarder) {
	if len(lines) == 1 {
		return lines
	}
	best := lineDown
	for _, line := range lines {
		if state := stateOf(ctx, line, seenAt); state > best {
			best, likeliest = state, []forwarder{line}
		} else if state == best {
			likeliest = append(likeliest, line)
		}
	}
	return likeliest
}

// A lineState is what a router says of a line. The higher it is, the likelier the line is in use.
type lineState int

const (
	lineDown lineState = iota
	lineUnknown
	lineConnected
	lineSeen // it has the address at which others see this machine
)

func stateOf(ctx context.Context, line forwarder, seenAt netip.Addr) lineState {
	status, _, _, _ := line.GetStatusInfoCtx(ctx) // the status comes even if the uptime can't be read
	text, err := line.GetExternalIPAddressCtx(ctx)
	addr, _ := netip.ParseAddr(strings.TrimSpace(text))
	switch status = strings.TrimSpace(status); {
	case slices.Contains(statusesOfDown, status), err == nil && (!addr.IsValid() || addr.IsUnspecified()):
		return lineDown
	case addr == seenAt:
		return lineSeen
	case status == "Connected":
		return lineConnected
	}
	return lineUnknown
}

// statusesOfDown are all that the specification has beside "Connected".
var statusesOfDown = []string{"Unconfigured", "Connecting", "Authenticating", "PendingDisconnect", "Disconnecting", "Disconnected"}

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
		case upnpSamePortsOnly:
			outside = inside.Port()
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
