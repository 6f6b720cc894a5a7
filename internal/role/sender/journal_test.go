package sender

import (
	"os"
	"reflect"
	"slices"
	"testing"

	"baton/internal/core/digest"
	"baton/internal/core/fault"
	"baton/internal/core/statement"
)

func TestNoBadBitInAnAttemptIsBelieved(t *testing.T) {
	version := statement.Version{Number: 2, Patch: &statement.Patch{Root: digest.Hash{1}}}
	dir, data := t.TempDir(), (&attempt{Version: journalVersion, Serial: 7, Edition: &edition{Version: version}}).encode()
	read := func(data []byte) (*attempt, error) {
		if err := os.WriteFile(attemptFile(dir), data, 0o600); err != nil {
			t.Fatal(err)
		}
		return readAttempt(dir)
	}
	whole, err := read(data)
	if err != nil {
		t.Fatal(err)
	}
	for at := range data {
		damaged := slices.Clone(data)
		damaged[at] ^= 1 << (at % 8)
		got, err := read(damaged)
		if fault.Local.Has(err) {
			continue
		}
		if got.Sum = whole.Sum; !reflect.DeepEqual(got, whole) { // damage to the checksum's name loses only the checksum
			t.Errorf("a bad bit in byte %d gives another attempt", at)
		}
	}
}
