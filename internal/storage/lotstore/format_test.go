package lotstore_test

import (
	"bytes"
	"flag"
	"os"
	"strings"
	"testing"

	"baton/internal/core/digest"
	"baton/internal/core/signed"
	"baton/internal/core/statement"
	"baton/internal/lab/kit/lotkit"
)

var update = flag.Bool("update", false, "write the golden lot file")

const goldenFile = "testdata/v1.lot"

// golden stores one lot of an offer of format 1, and returns its file.
func golden(t testing.TB) (w *lotkit.World, d *lotkit.Delivery, name string, data []byte) {
	w, disk := lotkit.NewWorld(0, 1), lotkit.NewDisk()
	d = w.NewDelivery(lotkit.Shape(2, 1, 1, 4096), 1)
	grant := statement.Grant{Offer: signed.Sign(d.Key, w.Network.ID, statement.Offer{Format: statement.Format1, Geometry: d.Geometry, Copies: 1})}
	grant.Votes = append(grant.Votes, signed.Sign(w.RecordKey, w.Network.ID, statement.Vote{Delivery: grant.ID(), For: digest.Hash(grant.ID())}))
	var err error
	d.Admitted, err = grant.Open(w.Network)
	check(t, err)
	check(t, upload(t, open(t, w, disk, 1<<30), d, 1))
	name = fileOf(t, disk, d, 1)
	disk.Edit(name, func(stored []byte) []byte { data = stored; return stored })
	return w, d, name, data
}

func TestTheLotFileIsAsReleased(t *testing.T) {
	_, d, name, data := golden(t)
	if *update {
		check(t, os.WriteFile(goldenFile, data, 0o644))
	}
	want, err := os.ReadFile(goldenFile)
	check(t, err)
	if !bytes.Equal(data, want) || name != d.ID.String()+"-1-12288-1.lot" {
		t.Fatalf("%s differs from %s: a changed format needs a new version", name, goldenFile)
	}
}

func TestALotFileOfANewerFormatIsKeptAndNotSignedFor(t *testing.T) {
	w, d, name, data := golden(t)
	disk := lotkit.NewDisk()
	disk.Edit(name, func([]byte) []byte { data[11] = 2; return data })
	s := open(t, w, disk, 1<<30)
	lots := signedLots(t, s, d)
	s.LotsOf(d.ID).Learn(d.Admitted)
	if _, err := repairInPlace(d, s.LotsOf(d.ID).Lot(1), true); err == nil {
		t.Error("it was taken for damage, and overwritten")
	}
	s.Delete(d.ID)
	s.Close()
	if _, err := disk.Size(strings.TrimSuffix(name, "lot") + "bad"); err != nil || lots.Len() != 0 {
		t.Fatalf("it signs for %v, and the file: %v", lots, err)
	}
}

func FuzzLotFile(f *testing.F) {
	w, d, name, data := golden(f)
	f.Add(name, data)
	f.Add(name, data[:5000])
	f.Add(d.ID.String()+"-2-12288-1.bad", data)
	f.Add(d.ID.String()+"-1-0-1.lot", data)
	f.Fuzz(func(t *testing.T, name string, data []byte) {
		disk := lotkit.NewDisk()
		disk.Edit(name, func([]byte) []byte { return data })
		s := open(t, w, disk, 1<<30)
		for index := range signedLots(t, s, d).All() {
			lot := s.LotsOf(d.ID).Lot(index)
			if got, err := read(lot, 0, 0, d.Geometry.SealedBytes()); err == nil && !bytes.Equal(got, d.Pieces[index][0]) {
				t.Fatalf("lot %d was served with wrong bytes", index)
			}
		}
	})
}
