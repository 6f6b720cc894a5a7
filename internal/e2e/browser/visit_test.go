package browser

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"baton/internal/browser"
	"baton/internal/core/fault"
	"baton/internal/core/identity"
	"baton/internal/core/network"
	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
	"baton/internal/lab/lies/front"
	"baton/internal/role/authority"
	"baton/internal/system/progress"
)

// A scene is a network in fake time, on which the page's Go code runs with no browser.
type scene struct {
	*testing.T
	*cluster.Cluster
}

func inScene(t *testing.T, test func(scene)) {
	t.Parallel()
	ct.InFakeTime(t, func(t *testing.T) {
		c := ct.Start(t, cluster.Options{Relays: 6, Users: []string{"alice", "bob"}})
		// The sender wants a gateway for browsers on the list. Here the page's code calls the nodes directly.
		unused := network.Gateway{ID: identity.NewKey().ID(), Addr: "wss://gateway.example.com", Region: "eu-west", Volunteer: "nobody"}
		ct.Check(t, ct.Must(authority.Open(c.Dir))(t).SetWeb([]network.Gateway{unused}, ""))
		ct.Check(t, c.User("alice").Run(t.Context(), "network", "update", c.NetworkFile).Err())
		test(scene{t, c})
	})
}

const origin = "https://files.example.com"

func (s scene) send(path string, names ...string) parcel {
	return send(s, s.Cluster, path, names, "--browser-page", origin+"/get")
}

// open opens a link in a new tab of the browser with the given profile.
func (s scene) open(profile string, l link) (context.Context, *browser.Visit, error) {
	ctx, cancel := context.WithTimeout(s.User("bob").Context(s.Context()), time.Hour)
	s.Cleanup(cancel)
	ctx = progress.With(ctx, progress.New(func(string) {}))
	parsed := ct.Must(network.ParseDeliveryLink(l.Link))(s)
	visit, err := browser.Open(ctx, filepath.Join(front.HomesDir(s.Dir), profile+browser.HomeName(parsed)), parsed, origin)
	if err == nil {
		s.Cleanup(visit.Close)
	}
	return ctx, visit, err
}

func (s scene) tab(l link) (context.Context, *browser.Visit) {
	s.Helper()
	ctx, visit, err := s.open("usual", l)
	ct.Check(s, err)
	return ctx, visit
}

func (s scene) wantError(err error, class fault.Class, phrases ...string) {
	s.Helper()
	if !class.Has(err) || slices.ContainsFunc(phrases, func(phrase string) bool { return !strings.Contains(err.Error(), phrase) }) {
		s.Fatalf("got %v, want an error of class %d with %q", err, class, phrases)
	}
}

// folderOf makes a folder "reel" with a file for each path, which holds that path.
func folderOf(t testing.TB, paths ...string) string {
	root := filepath.Join(t.TempDir(), "reel")
	for _, path := range paths {
		ct.Check(t, os.MkdirAll(filepath.Dir(filepath.Join(root, path)), 0o755))
		ct.Check(t, os.WriteFile(filepath.Join(root, path), []byte(path), 0o644))
	}
	return root
}

func TestLookingSpendsNothingAndSavingTakesTheLink(t *testing.T) {
	inScene(t, func(s scene) {
		path := folderOf(s, "a.wav", "shots/1.exr", "shots/22.exr")
		p := s.send(path, "North")
		for _, profile := range []string{"a mail scanner's", "usual"} {
			_, visit, err := s.open(profile, p.Links[0])
			ct.Check(s, err)
			if c := visit.Cover(); c.Name != "reel" || c.FromName != "alice" || c.Files != 3 || c.Bytes != 28 || c.Used || c.OneFile || c.ObstacleCount > 0 {
				s.Fatalf("the cover is %+v", c)
			}
			top := ct.Must(visit.Folder(0, 0))(s)
			ct.Check(s, ct.Want("the second row", top.Rows[1], browser.Row{Index: 2, Name: "shots", Kind: "folder", Bytes: 23, Files: 2}))
			if inner := ct.Must(visit.Folder(2, 1))(s); len(inner.Trail) != 2 || inner.Total != 2 || len(inner.Rows) != 1 || inner.Rows[0].Name != "22.exr" {
				s.Fatalf("the folder is %+v", inner)
			}
			p.wantUnused(s, p.Links[0])
		}
		ctx, visit := s.tab(p.Links[0])
		c := newComputer()
		ct.Check(s, visit.SaveInto(ctx, c))
		if want := contentsOf(s, path); !c.has(want) || len(c.files) != len(want) || !p.signed(s, p.Links[0]) {
			s.Fatalf("the folder has %q, or there is no receipt", c.names())
		}
		if _, again := s.tab(p.Links[0]); !again.Cover().Signed || again.Cover().FromName != "alice" {
			s.Fatalf("a later tab shows %+v", again.Cover())
		}
		_, _, err := s.open("a mail scanner's", p.Links[0])
		s.wantError(err, fault.NotFound)
	})
}

func TestWhatABrowserCannotSaveLeavesTheLinkToTheProgram(t *testing.T) {
	inScene(t, func(s scene) {
		path := folderOf(s, "a.wav", "A.wav", "b?.wav", "c.crswap", "fine.wav", strings.Repeat("x", 250))
		ct.Check(s, os.Symlink("fine.wav", filepath.Join(path, "latest")))
		p, c := s.send(path, "North"), newComputer()
		ctx, visit := s.tab(p.Links[0])
		var named []string
		for _, obstacle := range visit.Cover().Obstacles {
			named = append(named, strings.TrimPrefix(obstacle.Path, "reel/"))
		}
		if slices.Sort(named); !slices.Equal(named, []string{"a.wav", "b?.wav", "c.crswap", "latest", strings.Repeat("x", 250)}) {
			s.Fatalf("the page names %q", named)
		}
		if !errors.Is(visit.SaveInto(ctx, c), browser.ErrNeedsProgram) || !errors.Is(visit.Download(ctx, c), browser.ErrNeedsProgram) {
			s.Fatal("the page does not send the user on")
		}
		ct.Check(s, s.User("bob").Run(s.Context(), "receive", p.Links[0].Link, "--out", s.TempDir()).Err())

		p = s.send(folderOf(s, "fine.wav", "go1.lnk", "go2.lnk"), "South")
		ctx, visit = s.tab(p.Links[0])
		err := visit.SaveInto(ctx, c)
		s.wantError(err, fault.Local, "reel/go1.lnk", "reel/go2.lnk")
		ct.Check(s, ct.Want("whether it sends the user on", errors.Is(err, browser.ErrNeedsProgram), true))
		ct.Check(s, ct.Want("the files that were made", len(c.files), 0))
		p.wantUnused(s, p.Links[0])
	})
}

func TestThePageRefusesLinksThatAreNotForIt(t *testing.T) {
	inScene(t, func(s scene) {
		for phrase, flags := range ct.InOrder(map[string][]string{"has not allowed a browser": nil, "another page": {"--browser-page", origin + ".example.org"}}) {
			p := send(s, s.Cluster, folderOf(s, phrase), []string{"North"}, flags...)
			_, _, err := s.open("usual", p.Links[0])
			s.wantError(err, fault.Usage, phrase)
			p.wantUnused(s, p.Links[0])
		}
	})
}

func TestACorrectionIsSavedWholeAndTheOldLinkSaysSo(t *testing.T) {
	inScene(t, func(s scene) {
		path, _ := ct.Package(s, 4, 2e6, 1)
		first := s.send(path, "North")
		ct.Check(s, os.WriteFile(filepath.Join(path, "zz.txt"), usersWork, 0o644))
		second := send(s, s.Cluster, path, []string{"South"}, "--replaces", first.Delivery, "--browser-page", origin)
		south := second.Links[slices.IndexFunc(second.Links, func(l link) bool { return l.Name == "South" })]
		ctx, visit := s.tab(south)
		c := newComputer()
		ct.Check(s, visit.SaveInto(ctx, c))
		if _, old := s.tab(first.Links[0]); !old.Cover().Replaced || !c.has(contentsOf(s, path)) {
			s.Fatalf("the folder has %q, and the old link shows %+v", c.names(), old.Cover())
		} else if old.Cover().Replaces || !visit.Cover().Replaces {
			s.Fatalf("the new link shows %+v, and the old one %+v", visit.Cover(), old.Cover())
		}
	})
}

func TestNoFileIsOverwritten(t *testing.T) {
	inScene(t, func(s scene) {
		sameSize := strings.Repeat("s", len(usersWork))
		path := folderOf(s, "a.wav", sameSize)
		p, c := s.send(path, "North"), newComputer()
		ctx, visit := s.tab(p.Links[0])
		c.room = 0
		s.wantError(visit.SaveInto(ctx, c), fault.Local, "space")
		c.room, c.files["reel"] = 1<<20, nil
		c.putUsersWork("reel/a.wav")
		s.wantError(visit.SaveInto(ctx, c), fault.Local, "in the way", "reel/a.wav")
		p.wantUnused(s, p.Links[0])
		ct.Check(s, ct.Want("the entries", len(c.files), 2))

		delete(c.files, "reel/a.wav")
		c.users = nil
		c.putUsersWork("reel/" + sameSize)
		s.wantError(visit.SaveInto(ctx, c), fault.Local, "reel/"+sameSize)
		if p.signed(s, p.Links[0]) || len(c.lost) > 0 {
			s.Fatalf("it has signed, or overwritten %q", c.lost)
		}
	})
}

func TestAFolderResumesAtItsWholeFiles(t *testing.T) {
	inScene(t, func(s scene) {
		path, _ := ct.Package(s, 40, 6e6, 1)
		p, c, want := s.send(path, "North"), newComputer(), contentsOf(s, path)
		ctx, visit := s.tab(p.Links[0])
		ct.Check(s, visit.SaveInto(c.newTab(ctx, mishap{}), c))
		missing := 0
		for _, name := range c.names()[30:] { // as a closed tab leaves them
			if missing += len(c.files[name]); c.files[name] != nil {
				c.files[name] = []byte{}
			}
		}
		ctx, visit = s.tab(p.Links[0])
		c.written = 0
		ct.Check(s, visit.SaveInto(ctx, c))
		if notice := c.written - missing; !c.has(want) || notice < 0 || notice > 1000 {
			s.Fatalf("it wrote %d bytes where %d were missing, or the files are wrong", c.written, missing)
		}
	})
}

func TestADownloadIsSignedForOnlyOnceItIsShown(t *testing.T) {
	inScene(t, func(s scene) {
		path, _ := ct.Package(s, 0, 3e6, 1)
		p, c, name := s.send(path, "North", "South"), newComputer(), filepath.Base(path)
		right := contentsOf(s, path)[name]
		c.files["short"], c.files["other"] = right[1:], slices.Clone(right)
		c.files["other"][2e6]++
		c.shows = []string{"short", "other"}
		ctx, visit := s.tab(p.Links[0])
		ct.Check(s, visit.Download(ctx, c))
		ct.Check(s, ct.Want("the files that it asked for", c.asked, 3))
		ct.Check(s, ct.Want("the bytes written", c.written, len(right)))

		ctx, visit = s.tab(p.Links[1])
		s.wantError(visit.SignFor(ctx, c.file("short")), fault.Local, "short has 2999999 bytes")
		s.wantError(visit.SignFor(ctx, c.file("other")), fault.Local, "other does not have the bytes")
		ct.Check(s, ct.Want("a receipt", p.signed(s, p.Links[1]), false))
		ct.Check(s, visit.SignFor(ctx, c.file(name)))
		ct.Check(s, ct.Want("a receipt", p.signed(s, p.Links[1]), true))
	})
}

func TestARevocationDuringTheDownloadStopsTheReceipt(t *testing.T) {
	inScene(t, func(s scene) {
		path, _ := ct.Package(s, 0, 1e6, 1)
		p := s.send(path, "North", "South")
		ctx, visit := s.tab(p.Links[0])
		err := visit.Download(ctx, slowUser{newComputer(), func() {
			ct.Check(s, p.alice.Run(s.Context(), "revoke", p.Delivery, "--to", "North").Err())
			time.Sleep(time.Minute)
		}})
		s.wantError(err, fault.NotFound, "revoked")
		ct.Check(s, ct.Want("the state", p.standing(s, p.Links[0]).State, "revoked"))
	})
}
