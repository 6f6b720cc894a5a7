package page

import (
	"strings"
	"testing"

	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
)

func TestThePageSendsLinksForBrowsers(t *testing.T) {
	t.Parallel()
	m := mishaps{tab: openBrowser(t), c: ct.Start(t, cluster.Options{Relays: 3, Page: true})}
	m.alice = m.c.User("alice")
	m.open(ct.StartUI(t, m.alice).Link(t))
	for _, own := range []string{"", "https://files.example.com/"} {
		id := m.sendFromPage("Reel "+own, func() {
			m.fill("links", "North")
			m.click("link_browser")
			m.see("Whoever serves that page could read the files")
			if own != "" {
				m.paste("link_page", own)
			}
			m.shoot("link-for-a-browser")
		})
		want := own
		if own == "" {
			want = m.c.Page
		}
		if links := ct.Must(ct.Client(t, m.alice).Links(t.Context(), id))(t); len(links) != 1 || !strings.HasPrefix(links[0].Secret, want+"#") {
			t.Errorf("the links for the page %s are %#v", want, links)
		}
	}
}
