package sender

import (
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"baton/internal/core/codec"
	"baton/internal/core/delivery"
	"baton/internal/core/identity"
	"baton/internal/core/signed"
	"baton/internal/core/statement"
	"baton/internal/home"
	"baton/internal/system/disk"
)

// The maps have the fields that commit b613c1b wrote. internal/e2e/stored has its real journals.
func TestAnEarlierReleasesJournalIsMigratedOnlyByItsOwnCommand(t *testing.T) {
	type fields = map[string]any
	offer := func(at int64) signed.Message {
		return signed.Sign(identity.FromSeed(identity.Seed{1}), identity.ID{}, statement.Offer{Format: statement.Format2, Copies: 3, Time: at})
	}
	bob, both := []identity.ID{{2}}, []identity.ID{{2}, {3}}
	for name, c := range map[string]struct {
		request fields
		to      []identity.ID
		own     bool
	}{
		"the same command":                {fields{"To": Addressees{To: bob}, "Keep": time.Hour}, bob, true},
		"other people":                    {fields{"To": Addressees{To: bob}}, both, false},
		"before its page dropped someone": {fields{"To": Addressees{To: both}}, bob, false},
		"while its page dropped someone":  {fields{"To": Addressees{To: bob}, "Unsure": Addressees{To: both[1:]}}, bob, false},
	} {
		t.Run(name, func(t *testing.T) {
			s := &send{Options: Options{Home: &home.Home{Dir: t.TempDir(), Disk: disk.Disk{}}, Path: filepath.Join(t.TempDir(), "reel"), To: bob}}
			dir, err := s.Home.WorkDir(workKind, s.key())
			for file, content := range map[string]any{
				"attempt": fields{"Version": 2, "Offer": offer(3), "Request": c.request, "Before": fields{"Version": 2, "Offer": offer(2)}},
				"former":  []fields{{"ID": delivery.ID{1}, "Bytes": 5}},
			} {
				if err == nil {
					err = os.WriteFile(filepath.Join(dir, file), codec.Encode(content), 0o600)
				}
			}
			if s.To = c.to; err == nil {
				err = s.findEarlier()
			}
			if err != nil {
				t.Fatal(err)
			}
			a, err := readAttempt(dir)
			if err != nil || (len(s.own) == 1) != c.own || (a.Version == journalVersion) != c.own {
				t.Fatalf("%d journals are its own, and it reads %+v, %v", len(s.own), a, err)
			}
			if want := []delivery.ID{delivery.ID(offer(2).Hash()), {1}}; !slices.Equal(a.Former, want) {
				t.Errorf("the former deliveries are %v, want %v", a.Former, want)
			}
			if c.own && (a.Edited.Keep != time.Hour || !slices.Equal(stringsOf(a.Paths), []string{s.Path})) {
				t.Errorf("it has the terms %+v and the paths %q", a.Edited, a.Paths)
			}
		})
	}
}
