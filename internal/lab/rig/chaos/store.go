package chaos

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strconv"
	"strings"

	"baton/internal/core/codec"
	"baton/internal/core/custody"
	"baton/internal/core/signed"
	"baton/internal/core/statement"
	"baton/internal/lab/rig/history"
	"baton/internal/role/relay"
	"baton/internal/storage/nodedir"
	"baton/internal/system/buffer"
)

// The methods of this file need the node down and its machine locked, unless they say otherwise.

func (m *machine) backup() string { return filepath.Join(m.lab.work, m.name+".backup") }

// backUp copies the store, as the disk that the node may later come back on.
func (m *machine) backUp() error {
	return errors.Join(os.RemoveAll(m.backup()), os.CopyFS(m.backup(), os.DirFS(m.store)))
}

// goBack puts the backup in the store's place.
func (m *machine) goBack() error {
	return errors.Join(m.setFull(false), os.RemoveAll(m.store), os.CopyFS(m.store, os.DirFS(m.backup())), m.sync())
}

// giveUpAbsentLots does what a relay tells its operator to do if its old disk has none of its lots.
func (m *machine) giveUpAbsentLots(ctx context.Context) error {
	if !m.isRelay() {
		return nil
	}
	node, err := nodedir.Inspect(m.dir)
	if err != nil || !errors.Is(relay.CheckStore(node), nodedir.ErrNoStore) {
		return err
	}
	return run(ctx, "", m.lab.Baton, m.role, "restore", "--dir", m.dir)
}

// empty loses the store, and does what the operators' guide says to do then.
func (m *machine) empty(ctx context.Context) error {
	if m.hasRetired() {
		return nil
	}
	return errors.Join(m.setFull(false), os.RemoveAll(m.store), os.Mkdir(m.store, 0o700),
		run(ctx, "", m.lab.Baton, m.role, "restore", "--dir", m.dir), m.sync())
}

func (m *machine) sync() error {
	if m.disk == nil {
		return nil
	}
	return m.disk.sync()
}

// setFull fills the disk or frees it. The node may be running.
func (m *machine) setFull(full bool) error {
	if m.full == full {
		return nil
	}
	if m.full = full; full {
		m.wasFull.Store(true)
		return m.disk.fill()
	}
	return m.disk.free()
}

// A lotFile is a file in a relay's store, as docs/design/formats.md describes it.
type lotFile struct {
	path, delivery string
	lot            int
	signed         bool
}

// lotFiles needs no lock, and finds none while the disk is away.
func (m *machine) lotFiles() (files []lotFile) {
	dir := filepath.Join(m.store, "lots")
	entries, _ := os.ReadDir(dir)
	for _, entry := range entries {
		if fields := strings.Split(entry.Name(), "-"); len(fields) == 4 {
			lot, _ := strconv.Atoi(fields[1])
			files = append(files, lotFile{filepath.Join(dir, entry.Name()), fields[0], lot, strings.HasSuffix(fields[3], ".lot")})
		}
	}
	return files
}

// split returns the header in a lot file's bytes and what follows it, or nothing if the header is not whole.
func split(file []byte) (header, body []byte) {
	const lengthAt, checksumAt, preamble = 12, 16, 20
	if len(file) < preamble || !bytes.HasPrefix(file, []byte("batonlot")) {
		return nil, nil
	}
	end := min(preamble+int64(binary.BigEndian.Uint32(file[lengthAt:])), int64(len(file)))
	if crc32.Checksum(file[preamble:end], crc32.MakeTable(crc32.Castagnoli)) != binary.BigEndian.Uint32(file[checksumAt:]) {
		return nil, nil
	}
	return file[preamble:end], bytes.TrimLeft(file[end:], "\x00")
}

type lotHeader struct {
	_     struct{} `cbor:",toarray"`
	Grant statement.Grant
	Lot   int
	Head  custody.Head
	Sums  []byte
}

// sumOfPieces leaves out a lot file's padding, in which a flipped bit harms nothing. It is 0 for a file with no header or no pieces.
func sumOfPieces(file []byte) (sum uint32) {
	encoded, body := split(file)
	header, badHeader := codec.Decode[lotHeader](encoded)
	offer, badOffer := signed.Decode[statement.Offer](header.Grant.Offer)
	if badHeader != nil || badOffer != nil || len(body) == 0 {
		return 0
	}
	sealed := offer.Geometry.SealedBytes()
	slot := buffer.RoundUp(sealed)
	first := len(file) - offer.Geometry.LotRows(header.Lot)*slot
	for at := first; first > 0 && at < len(file); at += slot {
		sum = crc32.Update(sum, crc32.IEEETable, file[at:at+sealed])
	}
	return sum
}

// damage rewrites the lot files of delivery, or all if that is "".
func (m *machine) damage(delivery string, spoil func(file []byte)) error {
	for _, file := range m.lotFiles() {
		if delivery != "" && file.delivery != delivery {
			continue
		}
		data, err := os.ReadFile(file.path)
		if err != nil {
			return err
		}
		spoil(data)
		if err := errors.Join(m.setFull(false), os.WriteFile(file.path, data, 0o600)); err != nil {
			return err
		}
	}
	return m.sync()
}

func flipSomeBits(random *rand.Rand) func([]byte) {
	return func(file []byte) {
		for range min(len(file), 1+random.IntN(8)) {
			file[random.IntN(len(file))] ^= 1 << random.IntN(8)
		}
	}
}

func spoilEveryPiece(file []byte) {
	_, body := split(file)
	for i := 0; i < len(body); i += 1000 {
		body[i]++
	}
}

// count returns the relay's part of a census.
func (m *machine) count() (history.Disk, error) {
	counted := history.Disk{Node: m.name, Capacity: m.lab.capacity, Lots: map[string]map[int]uint32{}}
	for _, file := range m.lotFiles() {
		data, err := os.ReadFile(file.path)
		if err != nil {
			return counted, err
		}
		counted.Bytes += int64(len(data))
		if file.signed {
			if counted.Lots[file.delivery] == nil {
				counted.Lots[file.delivery] = map[int]uint32{}
			}
			counted.Lots[file.delivery][file.lot] = sumOfPieces(data)
		}
	}
	return counted, nil
}
