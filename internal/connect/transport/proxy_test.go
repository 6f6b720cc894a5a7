package transport

import (
	"bufio"
	"errors"
	"io"
	"net"
	"net/http"
	"net/url"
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
	for _, setting := range []string{"socks5://u:hunter2@p:1", "http://u:hunter2@p:1/path", "http://u:hunter2", "http://u:hunter2@"} {
		t.Setenv("HTTPS_PROXY", setting)
		if _, err := ProxyFor("a.org:1"); !errors.Is(err, ErrProxyRefused) || strings.Contains(err.Error(), "hunter2") {
			t.Errorf("%s: %v", setting, err)
		}
	}
}

func TestALoginIsReadAsItIsTyped(t *testing.T) {
	for setting, want := range map[string]string{
		"p:1":                              "http p:1  ",
		"HTTPS://p/":                       "https p:443  ",
		`http://POST\ann:a#b/c?d@p:1`:      `http p:1 POST\ann a#b/c?d`,
		"ann@post.example:p@ss: wörd@p:1":  "http p:1 ann@post.example p@ss: wörd",
		"http://POST%5Cann:a%40b+c@[::1]":  `http [::1]:80 POST\ann a@b+c`,
		"\"http://ann:100%sure@p:1\" \r\n": "http p:1 ann 100%sure",
		"http://u:hunter2%zz@p:1":          "http p:1 u hunter2%zz",
		"http://u:1/hunter2@p:1":           "http p:1 u 1/hunter2",
		"ann:x://y@p:1":                    "http p:1 ann x://y",
	} {
		proxy := parseProxy(setting)
		if proxy == nil {
			t.Fatalf("%q is refused", setting)
		}
		password, _ := proxy.User.Password()
		if got := strings.Join([]string{proxy.Scheme, proxy.Host, proxy.User.Username(), password}, " "); got != want {
			t.Errorf("%q reads as %q", setting, got)
		}
	}
}

func TestAProxysInterimAnswersAreSkipped(t *testing.T) {
	near, far := net.Pipe()
	defer near.Close()
	go func() {
		defer far.Close()
		if _, err := http.ReadRequest(bufio.NewReader(far)); err == nil {
			_, _ = io.WriteString(far, "HTTP/1.1 100 Continue\r\n\r\nHTTP/1.1 102 Processing\r\n\r\nHTTP/1.1 200 OK\r\n\r\n")
		}
	}()
	answer, err := connect(near, &url.URL{}, "relay.test:7440")
	if err != nil {
		t.Fatal(err)
	}
	defer answer.Body.Close()
	if answer.StatusCode != http.StatusOK {
		t.Errorf("the answer is %s", answer.Status)
	}
}

func TestAProxysTimeoutIsNoBan(t *testing.T) {
	for status, forbidden := range map[int]bool{403: true, 405: true, 408: false, 504: false} {
		if err := tunnelFailure(&url.URL{Host: "proxy.test"}, status); err == nil || errors.Is(err, errForbidden) != forbidden {
			t.Errorf("%d gives %v", status, err)
		}
	}
}
