package transport

import (
	"errors"
	"strings"
	"testing"
)

func TestNoProxy(t *testing.T) {
	for _, c := range []struct {
		addr, list string
		want       bool
	}{
		{"127.0.0.1:1", "", false},
		{"127.0.0.1:1", "a.org, localhost", true},
		{"127.0.0.1:1", "127.0.0.1:2", false},
		{"127.0.0.1:2", "127.0.0.1:2", true},
		{"10.1.2.3:1", "10.0.0.0/8", true},
		{"10.1.2.3:1", "2.3", false},
		{"[::1]:1", "::1", true},
		{"R.Example.org:1", ".example.ORG", true},
		{"badexample.org:1", "example.org", false},
		{"a.org:1", "*", true},
	} {
		if got := exempt(c.addr, c.list); got != c.want {
			t.Errorf("%s under NO_PROXY=%s is exempt: %v", c.addr, c.list, got)
		}
	}
}

func TestBadProxySettingKeepsItsPassword(t *testing.T) {
	t.Setenv("NO_PROXY", "")
	t.Setenv("no_proxy", "")
	for _, setting := range []string{"socks5://u:hunter2@p:1", "http://u:hunter2%zz@p:1", "http://u:1/hunter2@p:1", "http://u:hunter2@"} {
		t.Setenv("HTTPS_PROXY", setting)
		if _, err := ProxyFor("a.org:1"); !errors.Is(err, ErrProxyRefused) || strings.Contains(err.Error(), "hunter2") {
			t.Errorf("%s: %v", setting, err)
		}
	}
}
