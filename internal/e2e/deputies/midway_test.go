package deputies

import (
	"strings"
	"testing"
	"time"

	"baton"
	"baton/internal/lab/kit/memnet"
)

func TestADeputyWhoIsRemovedDuringHerEditIsToldTheTruth(t *testing.T) {
	inStudio(t, func(t *testing.T, s *studio) {
		const trip = 400 * time.Millisecond
		s.dora.Host.SetLine(memnet.Line{Delay: trip / 2})
		id, _ := s.send()
		named, cutShort := 1, 0
		for pause := trip / 4; pause < 30*trip; pause += trip {
			s.run(s.alice, "deputy", "add", "dora")
			adding := s.dora.Start(t.Context(), "add", id, "--to-link", "after "+pause.String())
			time.Sleep(pause)
			s.run(s.alice, "deputy", "remove", "dora")
			ran, before := adding.Wait(), named
			_, named = last[baton.Status](t, s.alice, "status", id).Signed()
			onRecord := strings.Contains(ran.Stderr, "is on record")
			if named > before && ran.Code != 0 && (ran.Code != 1 || !onRecord) || strings.Contains(ran.Stderr, "attachment") || strings.Contains(ran.Stderr, "send the package") {
				t.Errorf("removed after %s, she adds %d and exits %d: %s", pause, named-before, ran.Code, ran.Stderr)
			}
			if onRecord {
				cutShort++
			} else if ran.Code == 0 {
				if named == before || !strings.Contains(ran.Stderr, "can no longer see") { // only her last read has failed
					t.Errorf("removed after %s, she first exits 0, and adds %d: %s", pause, named-before, ran.Stderr)
				}
				break
			}
		}
		if cutShort == 0 {
			t.Error("no removal came between her write and her last read")
		}
	})
}
