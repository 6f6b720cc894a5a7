package disks

import (
	"encoding/binary"
	"fmt"
	"os"
	"slices"
	"testing"
	"time"

	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
	"baton/internal/lab/kit/console"
)

// A boltFile is the bytes of a record.db. Offsets follow bbolt's layout of pages.
type boltFile []byte

func (f boltFile) u16(at int) int { return int(binary.NativeEndian.Uint16(f[at:])) }
func (f boltFile) u32(at int) int { return int(binary.NativeEndian.Uint32(f[at:])) }
func (f boltFile) u64(at int) int { return int(binary.NativeEndian.Uint64(f[at:])) }

// page returns the offset of the page whose number stands at an offset.
func (f boltFile) page(numberAt int) int { return f.u64(numberAt) * f.u32(24) }

// places returns the offsets of the list of free pages, of a branch page, and of an empty bucket inside its parent's page.
func (f boltFile) places() (freeList, branch, inline int) {
	meta := 0
	if second := f.u32(24); f.u64(second+64) > f.u64(64) { // by the number of its transaction
		meta = second
	}
	var walk func(page int)
	walk = func(page int) {
		for i := range f.u16(page + 10) {
			element := page + 16 + 16*i
			if f.u16(page+8) == 1 {
				branch = page
				walk(f.page(element + 8))
			} else if value := element + f.u32(element+4) + f.u32(element+8); f.u32(element)&1 == 0 {
				continue // it is no bucket
			} else if f.page(value) != 0 {
				walk(f.page(value))
			} else if f.u32(element+12) == 32 {
				inline = value + 16
			}
		}
	}
	walk(f.page(meta + 32))
	return f.page(meta + 48), branch, inline
}

// bbolt itself would follow such a page for ever, or allocate what it says.
func TestARecordNodeDoesNotStartOnADamagedPage(t *testing.T) {
	console.Play(t, cluster.Options{Relays: 3}, func(c console.Console) {
		for i := range 12 {
			c.Send(fmt.Sprint("note", i), 2, "--to bob")
		}
		c.Shut(c.Nodes()...)
		const file = "$record-0/store/record.db"
		sound := boltFile(c.Read(file))
		freeList, branch, inline := sound.places()
		console.Equal(c, "whether it has each kind of page", min(freeList, branch, inline) > 0, true)
		for name, damage := range map[string]func(boltFile){
			"a branch is its own child":                 func(f boltFile) { copy(f[branch+24:], f[branch:branch+8]) },
			"a branch's count of further pages":         func(f boltFile) { f[branch+15] ^= 0x40 },
			"the length of a branch's key":              func(f boltFile) { f[branch+23] ^= 0x08 },
			"the free list's count of further pages":    func(f boltFile) { f[freeList+15] ^= 0x40 },
			"the kind of a bucket in its parent's page": func(f boltFile) { f[inline+9] ^= 0x40 },
		} {
			c.Case(name, func(c console.Console) {
				damaged := slices.Clone(sound)
				damage(damaged)
				ct.Check(c, os.WriteFile(c.Path(file), damaged, 0o600))
				ct.Fails(c, c.Finish(c.Start("record-0 record run --dir $record-0"), 6*time.Second), 5, "damaged")
			})
		}
	})
}
