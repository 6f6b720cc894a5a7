package page

import (
	"encoding/csv"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
	"baton/internal/lab/kit/sample"
)

const (
	reelTitle = "Harbour Lights, reel 2"
	embargo   = "Under embargo until Friday"
	frames    = 40
	frameSize = 200_000
)

var fiveHouses = []string{"East", "Lab", "North", "South", "West"}

// A way is how everyone in a studio's story uses baton.
type way interface {
	// send returns the message to forward to each house.
	send(source string, houses []string) map[string]string
	// look ends the test unless the message shows the sender, the title, the note and the files.
	look(house *cluster.User, message string)
	// sign receives what the house has just looked at.
	sign(house *cluster.User, message, out string)
	refused(house *cluster.User, message, why string)
	replaceLink(delivery, name string) (message string)
	sendVersion(source, earlier string)
	// update receives a new version, and returns what the house is told.
	update(house *cluster.User, delivery, out string) string
	// unsigned returns the sender's list of who has not signed.
	unsigned() string
	// report returns the report's page and table, for one house or with "" for all.
	report(delivery, house string) (page, table string)
}

// A studio sends a reel to five houses that have not joined.
type studio struct {
	*testing.T
	way
	c             *cluster.Cluster
	alice, stray  *cluster.User
	homes         map[string]*cluster.User
	outs          map[string]string
	source        string
	first, second string
}

func TestFiveStrangersALostLinkAndASecondVersion(t *testing.T) {
	t.Parallel()
	for name, begin := range map[string]func(*testing.T, *cluster.User) way{"commands": byCommands, "page": byPage} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := ct.Start(t, cluster.Options{Relays: 4, Users: []string{"alice"}})
			s := &studio{T: t, way: begin(t, c.User("alice")), c: c, alice: c.User("alice"), homes: map[string]*cluster.User{}, outs: map[string]string{}}
			s.stray, s.source = s.newcomer(), filepath.Join(t.TempDir(), "reel")
			ct.Check(t, os.Mkdir(s.source, 0o755))
			for n := range frames {
				ct.Check(t, sample.File(s.frame(n), frameSize, uint64(n)))
			}
			s.deliver()
			s.correct()
			s.account()
		})
	}
}

func (s *studio) newcomer() *cluster.User {
	return &cluster.User{Binary: s.c.Binary, Home: filepath.Join(s.TempDir(), "home")}
}

func (s *studio) frame(n int) string { return filepath.Join(s.source, fmt.Sprintf("%04d.dpx", n)) }

func (s *studio) newest() string {
	sent := ct.Must(s.alice.Sent(s.Context()))(s)
	return sent[len(sent)-1].Delivery
}

func (s *studio) wantReel(house string) {
	s.Helper()
	ct.Check(s, ct.Must(sample.Describe(s.source))(s).Check(filepath.Join(s.outs[house], "reel")))
}

// deliver has all five look and sign. South's link first reaches someone else.
func (s *studio) deliver() {
	messages := s.send(s.source, fiveHouses)
	s.first = s.newest()
	for _, house := range fiveHouses {
		s.homes[house], s.outs[house] = s.newcomer(), s.TempDir()
		s.look(s.homes[house], messages[house])
	}
	ct.Check(s, ct.Want("a link is used by a look", strings.Contains(s.alice.JSON(s.Context(), "status", s.first).Stdout, `"owner"`), false))
	s.wantUnsigned(fiveHouses...)

	s.sign(s.stray, messages["South"], s.TempDir())
	s.refused(s.homes["South"], messages["South"], "tell the sender")
	astray := messages["South"]
	messages["South"] = s.replaceLink(s.first, "South")
	s.refused(s.stray, astray, "revoked")
	s.wantUnsigned(fiveHouses...)
	for _, house := range fiveHouses {
		s.sign(s.homes[house], messages[house], s.outs[house])
		s.wantReel(house)
	}
	s.wantUnsigned()
}

// correct changes three frames, cuts one and inserts one. Lab has deleted the first version, and West keeps it.
func (s *studio) correct() {
	for _, n := range []int{3, 17, 31, frames} {
		ct.Check(s, sample.File(s.frame(n), frameSize, uint64(100+n)))
	}
	ct.Check(s, errors.Join(os.Remove(s.frame(10)), os.RemoveAll(filepath.Join(s.outs["Lab"], "reel"))))
	before := cluster.DiskBytes(s.c.Relays())
	s.sendVersion(s.source, s.first)
	if added := cluster.DiskBytes(s.c.Relays()) - before; added > before/3 {
		s.Errorf("four new frames take %d bytes on the relays, and all %d took %d", added, frames, before)
	}
	s.second = s.newest()
	for _, house := range fiveHouses[:4] {
		told := s.update(s.homes[house], s.second, s.outs[house])
		s.wantReel(house)
		ct.Check(s, ct.Want(house+" is told what has changed, in:\n"+told, strings.Contains(told, "1 added, 3 changed, 1 removed"), house != "Lab"))
	}
	ct.Fails(s, s.stray.Run(s.Context(), "receive", s.second, "--out", s.TempDir()), 3)
	s.wantUnsigned("West")
}

// account reads the reports as their readers would.
func (s *studio) account() {
	page, table := s.report(s.second, "")
	s.wantRows(table, "East complete 2", "Lab complete 2", "North complete 2", "South complete 2", "West waiting 1")
	s.wantWords(page, reelTitle, "4 of 5 recipients signed", "reel/0040.dpx 200,000", "1 "+s.first+" West, South (revoked", "2 "+s.second+" East, Lab, North, South ")
	ct.Check(s, ct.Want("the frame that was cut is listed", strings.Contains(page, "0010.dpx"), false))

	page, table = s.report(s.first, "")
	s.wantRows(table, "East complete 2", "Lab complete 2", "North complete 2", "South complete 2", "South revoked 1", "West complete 1")
	s.wantWords(page, "Replaced.", "5 of 5 recipients signed", "which does not count", "reel/0010.dpx 200,000")

	page, table = s.report(s.second, "North")
	s.wantRows(table, "North complete 2")
	s.wantWords(page, "Delivered to this recipient.")
	ct.Check(s, ct.Want("the other house in North's report", regexp.MustCompile(`\b(East|Lab|South|West)\b`).FindString(wordsOf(page)), ""))

	proof := filepath.Join(s.TempDir(), "north.proof")
	ct.Check(s, s.alice.Run(s.Context(), "proof", s.second, "--for", "North", "--with-files", "--out", proof).Err())
	verify := func(house string) cluster.Result {
		return s.c.Operator().Run(s.Context(), "verify", proof, "--network", s.c.NetworkFile, "--files", filepath.Join(s.outs[house], "reel"))
	}
	ct.Check(s, verify("North").Err())
	ct.Fails(s, verify("West"), 4)
}

func (s *studio) wantUnsigned(houses ...string) {
	s.Helper()
	list := s.unsigned()
	for _, house := range fiveHouses {
		ct.Check(s, ct.Want(house+" has not signed, by:\n"+list, strings.Contains(list, house), slices.Contains(houses, house)))
	}
}

// wantRows takes each row as its house, how that stands, and the newest version that it has signed for.
func (s *studio) wantRows(table string, want ...string) {
	s.Helper()
	rows := ct.Must(csv.NewReader(strings.NewReader(table)).ReadAll())(s)
	var got []string
	for _, row := range rows[1:] {
		cell := func(column string) string { return row[slices.Index(rows[0], column)] }
		got = append(got, fmt.Sprintf("%s %s %d", cell("recipient_name"), cell("recipient_state"), 1+slices.Index([]string{s.first, s.second}, cell("latest_signed"))))
	}
	slices.Sort(got)
	ct.Check(s, ct.Want("the table", strings.Join(got, "; "), strings.Join(want, "; ")))
}

var inlineTags, otherTags = regexp.MustCompile(`</?bdi>`), regexp.MustCompile(`(?s)<style>.*?</style>|<[^>]*>`)

func wordsOf(page string) string {
	return strings.Join(strings.Fields(otherTags.ReplaceAllString(inlineTags.ReplaceAllString(page, ""), " ")), " ")
}

func (s *studio) wantWords(page string, phrases ...string) {
	s.Helper()
	for _, phrase := range phrases {
		if words := wordsOf(page); !strings.Contains(words, phrase) {
			s.Fatalf("the report lacks %q:\n%s", phrase, words)
		}
	}
}
