package transport

import (
	"strings"
	"testing"
)

// The settings are only parsed: nothing is dialled.
func FuzzProxySettings(f *testing.F) {
	f.Add("http://user:secret@proxy.example:3128", ".example, 10.0.0.0/8,localhost:1", "host.example:7440")
	f.Add("[::1]", "", "[::1]:1")
	f.Fuzz(func(t *testing.T, proxy, exemptions, addr string) {
		if strings.Contains(proxy+exemptions, "\x00") {
			return
		}
		t.Setenv("HTTPS_PROXY", proxy)
		t.Setenv("NO_PROXY", exemptions)
		if found, _ := ProxyFor(addr); found != nil && (found.Hostname() == "" || found.Port() == "") {
			t.Fatalf("%q reads as %s", proxy, found)
		}
	})
}
