package transport

import (
	"cmp"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/netip"
	"net/url"
	"os"
	"regexp"
	"strings"
	"sync/atomic"

	"golang.org/x/net/http/httpproxy"
)

// A chosenProxy is what [SetProxy] was given. Either part may be nil.
type chosenProxy struct {
	proxy *url.URL
	login *url.Userinfo
}

var chosen atomic.Pointer[chosenProxy]

// SetProxy overrides the proxy's address, its login or both, for the whole process. An empty addr or user overrides nothing.
func SetProxy(addr, user, password string) error {
	var choice chosenProxy
	if strings.TrimSpace(addr) != "" {
		if choice.proxy = parseProxy(addr); choice.proxy == nil {
			return errors.New("the proxy's address is not like proxy.example:3128")
		}
	}
	if user = strings.TrimSpace(user); user != "" {
		choice.login = url.UserPassword(user, password)
	}
	chosen.Store(&choice)
	return nil
}

func withChosenLogin(proxy url.URL) *url.URL {
	if choice := chosen.Load(); choice != nil {
		proxy.User = cmp.Or(choice.login, proxy.User)
	}
	return &proxy
}

// ProxyFor returns the proxy that [SetProxy] or the environment sets for addr, or nil.
// Its errors never repeat the variable, which may hold a password.
func ProxyFor(addr string) (*url.URL, error) {
	var proxy *url.URL
	if choice := chosen.Load(); choice != nil {
		proxy = choice.proxy
	}
	setting := environment("HTTPS_PROXY")
	if proxy == nil && setting == "" || exempt(addr, environment("NO_PROXY")) {
		return nil, nil
	}
	if proxy = cmp.Or(proxy, parseProxy(setting)); proxy == nil {
		return nil, fmt.Errorf("%w: HTTPS_PROXY is not like http://USER:PASSWORD@HOST:PORT", ErrProxyRefused)
	}
	return withChosenLogin(*proxy), nil
}

// proxyParts ends the login at the last @, so a user name or a password may hold any character.
var proxyParts = regexp.MustCompile(`^(?:(\w+)://)?(?:(.*)@)?([^@/?#]+)/?$`)

// parseProxy reads [SCHEME://][USER:PASSWORD@]HOST[:PORT], or returns nil. cmd.exe keeps the quotes around a value.
func parseProxy(setting string) *url.URL {
	parts := proxyParts.FindStringSubmatch(strings.Trim(setting, "\"' \t\r\n"))
	if parts == nil {
		return nil
	}
	proxy, err := url.Parse(cmp.Or(parts[1], "http") + "://" + parts[3])
	if err != nil || proxy.Hostname() == "" || proxy.Scheme != "http" && proxy.Scheme != "https" {
		return nil
	}
	if proxy.Port() == "" {
		proxy.Host = net.JoinHostPort(proxy.Hostname(), map[string]string{"http": "80", "https": "443"}[proxy.Scheme])
	}
	if user, password, _ := strings.Cut(parts[2], ":"); parts[2] != "" {
		proxy.User = url.UserPassword(unescaped(user), unescaped(password))
	}
	return proxy
}

// unescaped undoes a URL's escapes, such as %40. A text with any other % was not escaped.
func unescaped(text string) string {
	if plain, err := url.PathUnescape(text); err == nil {
		return plain
	}
	return text
}

// webProxy is [http.ProxyFromEnvironment] for logins as [parseProxy] reads them.
func webProxy(req *http.Request) (*url.URL, error) {
	config := httpproxy.FromEnvironment()
	for _, setting := range []*string{&config.HTTPProxy, &config.HTTPSProxy} {
		if proxy := parseProxy(*setting); proxy != nil {
			*setting = proxy.String()
		}
	}
	return config.ProxyFunc()(req.URL)
}

func environment(name string) string {
	if value := os.Getenv(name); value != "" {
		return value
	}
	return os.Getenv(strings.ToLower(name))
}

// exempt reports whether a NO_PROXY list names addr: by "*", an IP range, or an
// address or domain with an optional port.
func exempt(addr, list string) bool {
	host, port, _ := net.SplitHostPort(strings.ToLower(addr))
	ip, _ := netip.ParseAddr(host)
	for entry := range strings.FieldsSeq(strings.ToLower(strings.ReplaceAll(list, ",", " "))) {
		if prefix, err := netip.ParsePrefix(entry); entry == "*" || err == nil && prefix.Contains(ip) {
			return true
		}
		if name, only, err := net.SplitHostPort(entry); err == nil && only == port {
			entry = name
		}
		domain := strings.TrimLeft(entry, "*.")
		if host == domain || !ip.IsValid() && strings.HasSuffix(host, "."+domain) || domain == "localhost" && ip.IsLoopback() {
			return true
		}
	}
	return false
}
