package versions_test

import (
	"os"
	"strings"
	"testing"
	"time"

	"baton"
	ct "baton/internal/lab/kit/clustertest"
	"baton/internal/lab/kit/console"
)

func TestACorrectionDoesNotSendACopyOfWhatWasLeftOut(t *testing.T) {
	type file struct {
		name, text string
		written    int64
	}
	write := func(c console.Console, files ...file) {
		for _, f := range files {
			ct.Check(c, os.WriteFile(c.Path("reel/"+f.name), []byte(f.text), 0o600))
			ct.Check(c, os.Chtimes(c.Path("reel/"+f.name), time.Time{}, time.Unix(f.written, 0)))
		}
	}
	filler := strings.Repeat("-", 10000)
	fees, logo, other := filler+"fees", filler+"logo", filler+"else"
	// The changes are written after the first version. The second is refused for the file of that name, or goes.
	story := func(refused string, changes ...file) func(console.Console) {
		return func(c console.Console) {
			c.Write("reel/film", 10)
			write(c, file{"fees.csv", fees, 1}, file{"logo", logo, 1}, file{"logo.bak", logo, 2}, file{"film.bak", "old cut", 2}, file{"empty.bak", "", 2})
			v1 := console.Last[baton.Handoff](c, "alice send ./reel --to bob --exclude fees.csv --exclude *.bak").Delivery.String()
			write(c, changes...)
			if len(changes) == 0 {
				ct.Check(c, os.Rename(c.Path("reel/logo"), c.Path("reel/emblem")))
			}
			again := ""
			if refused != "" {
				for _, flag := range []string{"--dry-run", ""} {
					ct.Fails(c, c.Try("alice send ./reel --replaces", v1, flag), 2, "reel/"+refused+" is a copy of fees.csv", "--no-exclude")
				}
				again = "--exclude fees.csv --exclude *.bak"
			}
			v2 := console.Last[baton.Handoff](c, "alice send ./reel --replaces", v1, again).Delivery.String()
			c.Write("reel/notes", 10)
			c.Omits(c.Do("bob show", console.Last[baton.Handoff](c, "alice send ./reel --replaces", v2).Delivery.String()), "fees.csv")
		}
	}
	playEach(t, map[string]func(console.Console){
		"a copy": story("final", file{"final", fees, 3}),
		"a copy with a time that a sent file has too": story("final", file{"final", fees, 1}),
		"a file that differs at its end":              story("", file{"final", other, 3}),
		"an empty file":                               story("", file{"marker", "", 3}),
		"a copy of what was also sent":                story("", file{"emblem", logo, 3}),
		"a new name for what was also sent":           story(""),
		"an excluded copy of a new file":              story("", file{"take", other, 3}, file{"logo.bak", other, 3}),
		"a sent file restored from its backup":        story("", file{"film", "old cut", 3}),
	})
}
