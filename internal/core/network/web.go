package network

import (
	"cmp"
	"net/netip"
	"net/url"
	"regexp"
	"slices"
	"strings"

	"baton/internal/core/epoch"
	"baton/internal/core/fault"
	"baton/internal/core/signed"
)

const (
	// MaxWebGateways is the most gateways that take browsers. Both lists must fit in one call of a released program.
	MaxWebGateways = 8
	// MaxPageChars bounds the address of a receiving page.
	MaxPageChars    = 200
	maxWebAddrChars = 100
	// mostDoors is the most web addresses that a link has.
	mostDoors = 3
	secureWeb = "wss://"
)

// A WebList is what the root key signs for browsers. It is apart from the [GatewayList], since released programs
// refuse a list with a new field. A gateway may be on either list, or on both.
type WebList struct {
	Epoch  epoch.Number `cbor:"1,keyasint,omitzero"`
	Serial int64        `cbor:"2,keyasint"`
	// Gateways are those that take browsers. Each Addr is a web address; see [ParseWebAddr].
	Gateways []Gateway `cbor:"3,keyasint,omitempty"`
	// Page is the address of the operator's receiving page, or "".
	Page string `cbor:"4,keyasint,omitzero"`
}

// Kind implements [signed.Body].
func (WebList) Kind() signed.Kind { return "web" }

func (n *Network) knownWeb() *signedGateways {
	return cmp.Or(n.First().web.Load(), new(signedGateways))
}

// WebGateways is like [Network.Gateways], for those that take browsers.
func (n *Network) WebGateways() []Gateway { return n.knownWeb().Gateways }

// SignedWeb returns the latest [WebList] that is known, or nil.
func (n *Network) SignedWeb() *signed.Message { return n.knownWeb().message }

// Page returns the address of the operator's receiving page, or "". A page can read what it receives, so an address
// counts only while the key that signed it is the root key.
func (n *Network) Page() string {
	if known := n.knownWeb(); known.message != nil && known.message.Author.ID() == n.Newest().Root() {
		return known.page
	}
	return ""
}

// NextWeb is like [Network.NextGateways].
func (n *Network) NextWeb(gateways []Gateway, page string, now int64) WebList {
	return WebList{n.Newest().Epoch, max(n.knownWeb().Serial+1, now), gateways, page}
}

// CheckWeb reports, with class [fault.Usage], why n can't have these gateways for browsers and this page.
func (n *Network) CheckWeb(gateways []Gateway, page string) error {
	if len(gateways) > MaxWebGateways {
		return fault.Usage.Errorf("at most %d gateways take browsers", MaxWebGateways)
	}
	err := checkListed(gateways, func(addr string) error {
		if parsed, err := ParseWebAddr(addr); err != nil || parsed != addr {
			return cmp.Or(err, fault.Usage.Errorf("%.80q is not written as %q", addr, parsed))
		} else if ip, err := netip.ParseAddr(strings.Replace(hostOf(addr), "localhost", "127.0.0.1", 1)); err == nil {
			return n.CheckIP(ip)
		}
		return nil
	})
	if err != nil || page == "" {
		return err
	}
	return CheckPage(page)
}

// plainPath has no character that a link gives a meaning, or that a shell or a mail program would stumble on.
var plainPath = regexp.MustCompile(`^[\w./~-]*$`)

// parseURL accepts a scheme, a host and a plain path. The insecure scheme is only for this computer.
func parseURL(text, secure, insecure string, mostChars int) (*url.URL, bool) {
	u, err := url.Parse(text)
	if err != nil || len(text) > mostChars || u.User != nil || strings.ContainsAny(text, "?#%") || !plainPath.MatchString(u.Path) {
		return nil, false
	}
	u.Host = strings.ToLower(u.Host)
	if u.Scheme == secure {
		u.Host = strings.TrimSuffix(u.Host, ":443")
	}
	hostPort := u.Host
	if u.Port() == "" {
		hostPort += ":443"
	}
	_, _, err = SplitAddr(hostPort)
	return u, err == nil && (u.Scheme == secure || u.Scheme == insecure && isLoopback(u.Hostname()))
}

func isLoopback(host string) bool {
	ip, _ := netip.ParseAddr(host)
	return host == "localhost" || ip.IsLoopback()
}

func hostOf(address string) string {
	u, err := url.Parse(address)
	if err != nil {
		return ""
	}
	return u.Hostname()
}

// ParseWebAddr returns the address at which browsers call a gateway, in its one spelling.
func ParseWebAddr(text string) (string, error) {
	u, ok := parseURL(text, "wss", "ws", maxWebAddrChars)
	if !ok {
		return "", fault.Usage.Errorf("%.80q is not a web address like wss://gateway.example.com, of at most %d characters", text, maxWebAddrChars)
	} else if u.Path == "/" {
		u.Path = ""
	}
	return u.String(), nil
}

// ParsePage returns the address of a receiving page, in its one spelling.
func ParsePage(text string) (string, error) {
	u, ok := parseURL(text, "https", "http", MaxPageChars-1)
	if !ok {
		return "", fault.Usage.Errorf("%.80q is not a page's address like https://files.example.com/, with no ? or # and under %d characters", Redact(text), MaxPageChars)
	}
	if !strings.HasSuffix(u.Path, "/") && !strings.HasSuffix(u.Path, ".html") { // the page's own addresses are relative
		u.Path += "/"
	}
	return u.String(), nil
}

// CheckPage reports whether [ParsePage] could have returned page.
func CheckPage(page string) error {
	parsed, err := ParsePage(strings.TrimSuffix(page, "/"))
	if err == nil && parsed != page {
		return fault.Usage.Errorf("%.80q is not written as %q", page, parsed)
	}
	return err
}

// CheckPageHost refuses a page on the host of a gateway. Gateways are trusted for nothing, and a page for everything.
func CheckPageHost(page string, gateways ...Gateway) error {
	host := hostOf(page)
	if page != "" && !isLoopback(host) && slices.ContainsFunc(gateways, func(g Gateway) bool {
		named, _, _ := SplitAddr(g.Addr)
		return strings.EqualFold(cmp.Or(named, hostOf(g.Addr)), host)
	}) {
		return fault.WithHint(fault.Usage.Errorf("%s can't be both a gateway and the page's host, since that host could read deliveries", host),
			"serve the page under another name")
	}
	return nil
}

// BrowserLink returns a link that a browser opens at page. Browsers don't send what follows the # to the page's host.
// It ends with a slash, since mail programs leave a final - or _ out of an address.
func (n *Network) BrowserLink(page, secret string) string {
	var doors []string
	for _, g := range n.WebGateways()[:min(len(n.WebGateways()), mostDoors)] {
		doors = append(doors, g.Addr)
	}
	return page + withDoors(doors, secret) + "/"
}

func withDoors(doors []string, secret string) string {
	return "#" + strings.ReplaceAll(strings.Join(append(doors, secret), ","), secureWeb, "")
}

var doorList = regexp.MustCompile(`#([^#]+?),` + linkForm.prefix())

// doorsIn returns the web addresses of the link in text. They are only ways in, and prove nothing.
func doorsIn(text string) (doors []string) {
	list := doorList.FindStringSubmatch(visible(text))
	if list == nil {
		return nil
	}
	for door := range strings.SplitSeq(list[1], ",") {
		if !strings.Contains(door, "://") {
			door = secureWeb + door
		}
		if door, err := ParseWebAddr(door); err == nil && len(doors) < mostDoors {
			doors = append(doors, door)
		}
	}
	return doors
}
