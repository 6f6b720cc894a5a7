package web

import (
	"context"
	"encoding/json"
	"io"
	"net/http"
	"strings"
	"testing"

	"baton"
	"baton/internal/core/network"
	"baton/internal/home"
	"baton/internal/lab/kit/recordtest"
)

// newHome returns a client whose network does not exist.
func newHome(t *testing.T) *baton.Client {
	dir := t.TempDir()
	known := recordtest.NewWorld(5).Net
	if _, err := home.PeekOrVisit(t.Context(), dir, network.DeliveryLink{Locator: network.Locator{File: known.FileHash()}, Network: known}); err != nil {
		t.Fatal(err)
	}
	client, err := baton.Open(dir)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(client.Close)
	return client
}

// A site is a running page. No test here makes it call the network.
type site struct {
	*testing.T
	origin, key string
	links       chan string
}

func serve(t *testing.T, h *baton.Client) *site {
	s := &site{T: t, links: make(chan string, 8)}
	ended := make(chan error)
	go func() {
		ended <- Run(t.Context(), Config{Client: h, ShowLoginURL: func(url string) { s.links <- url }})
	}()
	t.Cleanup(func() {
		if err := <-ended; err != nil {
			t.Error(err)
		}
	})
	s.nextLink()
	return s
}

func (s *site) nextLink() { s.origin, s.key, _ = strings.Cut(<-s.links, "/#key=") }

// call makes a request such as "GET /", with headers given as names and values.
func (s *site) call(line, body string, headers ...string) (status int, header http.Header, text string) {
	s.Helper()
	method, path, _ := strings.Cut(line, " ")
	request, err := http.NewRequest(method, s.origin+path, strings.NewReader(body))
	if err != nil {
		s.Fatal(err)
	}
	for i := 0; i < len(headers); i += 2 {
		request.Header.Set(headers[i], headers[i+1])
	}
	request.Host = request.Header.Get("Host")
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		s.Fatal(err)
	}
	defer response.Body.Close()
	data, _ := io.ReadAll(response.Body)
	return response.StatusCode, response.Header, string(data)
}

func (s *site) want(status int, line, body string, headers ...string) string {
	s.Helper()
	got, header, text := s.call(line, body, headers...)
	if got != status || header.Get("Content-Security-Policy") != policy || header.Get("Set-Cookie") != "" || header.Get("Access-Control-Allow-Origin") != "" {
		s.Errorf("%s %.80s %q: got %d %v %s, want %d", line, body, headers, got, header, text, status)
	}
	return text
}

func (s *site) signIn() (bearer []string) {
	var got session
	if err := json.Unmarshal([]byte(s.want(200, "POST /api/session", `{"key":"`+s.key+`"}`)), &got); err != nil {
		s.Fatal(err)
	}
	return []string{"Authorization", "Bearer " + got.Token}
}

func TestOnlyASessionDrivesThePage(t *testing.T) {
	s := serve(t, newHome(t))
	if !strings.HasPrefix(s.origin, "http://127.0.0.1:") {
		t.Fatalf("it listens at %s", s.origin)
	}
	if page := s.want(200, "GET /", ""); strings.Contains(page, s.key) {
		t.Error("the page gives the key away")
	}
	s.want(401, "POST /api/session", `{"key":""}`)
	s.want(400, "POST /api/session", `{"key":"`+strings.Repeat("x", 2000)+`"}`)
	s.want(401, "GET /api/me", "", "Authorization", "Bearer "+s.key)
	bearer := s.signIn()
	for _, line := range []string{"GET /api/me", "POST /api/folder", "POST /api/send", "POST /api/receive", "POST /api/link", "POST /api/link/look", "POST /api/folder/new", "GET /api/transfers", "GET /api/deliveries"} {
		s.want(401, line, "{}")
		s.want(401, line, "{}", "Authorization", "Bearer ")
	}
	s.want(200, "GET /api/me", "", append(bearer, "Origin", s.origin, "Sec-Fetch-Site", "same-origin")...)
	for _, foreign := range [][]string{
		{"Host", "rebound.example"}, {"Origin", "https://other.example"}, {"Origin", "null"}, {"Origin", "http://127.0.0.1:1"},
		{"Sec-Fetch-Site", "same-site"}, {"Sec-Fetch-Site", "cross-site"},
	} {
		s.want(403, "GET /api/me", "", append(bearer, foreign...)...)
	}
}

func TestALinkThatIsUsedTwiceEndsItsSession(t *testing.T) {
	s := serve(t, newHome(t))
	first, spent := s.signIn(), s.key
	s.nextLink()
	second := s.signIn()
	s.want(200, "GET /api/me", "", first...)
	s.want(401, "POST /api/session", `{"key":"`+spent+`"}`)
	s.want(401, "GET /api/me", "", first...)
	s.want(200, "GET /api/me", "", second...)
}

func TestBadFormsNameTheirFault(t *testing.T) {
	s := serve(t, newHome(t))
	bearer := s.signIn()
	dir, _ := json.Marshal(placeOf(t.TempDir()))
	here, bob := `"places":[`+string(dir)+`]`, `"to":{"people":["`+recordtest.Key("bob").ID().String()+`"]}`
	for body, phrase := range map[string]string{
		`{}`:                         "no file or folder",
		`{` + here + `,"limit":"5"}`: "needs a unit",
		`{"places":[{"text":"baton-link-1.secret"}]}`:                            "(a secret)",
		`{"places":[{"text":"reel"}]}`:                                           "no full path",
		`{` + here + `,"limit":"fast"}`:                                          "speed limit",
		`{` + here + `,"to":{"people":["nobody"]}}`:                              "neither a contact nor an id",
		`{` + here + `,` + bob + `,"title":"` + strings.Repeat("t", 2000) + `"}`: "title",
	} {
		if text := s.want(400, "POST /api/send", body, bearer...); !strings.Contains(text, phrase) {
			t.Errorf("%.80s: got %s, want %q", body, text, phrase)
		}
	}
	if text := s.want(200, "GET /api/transfers", "", bearer...); !strings.Contains(text, `"transfers":[]`) {
		t.Errorf("a bad form was queued: %s", text)
	}
}

func TestASecondRunNamesTheFirst(t *testing.T) {
	h := newHome(t)
	serve(t, h)
	if err := Run(context.Background(), Config{Client: h}); err == nil || !strings.Contains(err.Error(), "baton ui") {
		t.Fatalf("got %v", err)
	}
}
