//go:build unix

package operate

import (
	"os"
	"path/filepath"
	"testing"
)

func TestTheMachinesZoneLoadsHoweverItsLinkIsSpelled(t *testing.T) {
	for target, want := range map[string]string{
		"/usr/share/zoneinfo/UTC":              "UTC",
		"/usr/share/zoneinfo//UTC":             "UTC",
		"/usr/share/zoneinfo/./Asia//Tokyo":    "Asia/Tokyo",
		"../usr/share/zoneinfo/Asia/Tokyo":     "Asia/Tokyo",
		"/var/db/timezone/zoneinfo/Asia/Tokyo": "Asia/Tokyo",
	} {
		symlink := filepath.Join(t.TempDir(), "localtime")
		if err := os.Symlink(target, symlink); err != nil {
			t.Fatal(err)
		}
		if zone, err := loadZone(symlinkedZone(symlink)); err != nil || zone.String() != want {
			t.Errorf("a link to %s gives the zone %v and the error %v, want %s", target, zone, err, want)
		}
	}
}
