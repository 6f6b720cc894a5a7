package lotstore

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"slices"
	"strconv"
	"strings"

	"baton/internal/core/codec"
	"baton/internal/core/custody"
	"baton/internal/core/delivery"
	"baton/internal/core/digest"
	"baton/internal/core/geometry"
	"baton/internal/core/statement"
	"baton/internal/system/buffer"
)

// A lot file is a header, zeros up to a page, and one slot of whole pages for
// each piece. docs/design/formats.md has the layout.
const (
	magic         = "batonlot"
	formatVersion = 1
	preambleBytes = len(magic) + 12 // version, length and checksum
	checksumAt    = len(magic) + 8

	maxHeaderBytes = 256 << 10

	// BlockBytes is the part of a piece that one checksum covers, so that a range
	// can be checked without the rest of its piece.
	BlockBytes = 64 << 10
)

var (
	castagnoli = crc32.MakeTable(crc32.Castagnoli)

	// errForeign marks a file that is sound as far as can be told, but that this program can't vouch for. It is
	// withdrawn and kept.
	errForeign = errors.New("the lot file is not for this program")
	errVersion = fmt.Errorf("%w: it has another format", errForeign)
)

// A header makes a lot file describe itself.
type header struct {
	_     struct{} `cbor:",toarray"`
	Grant statement.Grant
	Lot   int
	Head  custody.Head
	Sums  []byte // the CRC-32C of each block of each piece
}

// pages returns the header as it begins the file.
func (h *header) pages() []byte {
	body := codec.Encode(h)
	out := binary.BigEndian.AppendUint32([]byte(magic), formatVersion)
	out = binary.BigEndian.AppendUint32(out, uint32(len(body)))
	out = binary.BigEndian.AppendUint32(out, crc32.Checksum(body, castagnoli))
	pages := buffer.New(buffer.RoundUp(len(out) + len(body)))
	copy(pages, append(out, body...))
	return pages
}

// headerLength returns the length of the header that data begins with.
func headerLength(data []byte) (int, error) {
	if len(data) < preambleBytes || !bytes.HasPrefix(data, []byte(magic)) {
		return 0, fmt.Errorf("%w: it is no lot file", ErrDamaged)
	}
	length := binary.BigEndian.Uint32(data[len(magic)+4:])
	if length > maxHeaderBytes {
		return 0, fmt.Errorf("%w: its header claims %d bytes", ErrDamaged, length)
	}
	return preambleBytes + int(length), nil
}

func decodeHeader(data []byte) (*header, error) {
	length, err := headerLength(data)
	if err != nil {
		return nil, err
	}
	if length > len(data) || crc32.Checksum(data[preambleBytes:length], castagnoli) != binary.BigEndian.Uint32(data[checksumAt:]) {
		return nil, fmt.Errorf("%w: its header fails its checksum", ErrDamaged)
	}
	if version := binary.BigEndian.Uint32(data[len(magic):]); version != formatVersion {
		return nil, fmt.Errorf("%w, %d", errVersion, version)
	}
	h, err := codec.Decode[header](data[preambleBytes:length])
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrDamaged, err)
	}
	return &h, nil
}

func slotBytes(g geometry.Geometry) int64 { return int64(buffer.RoundUp(g.SealedBytes())) }

// sumBytes returns the length of one piece's checksums.
func sumBytes(g geometry.Geometry) int {
	return crc32.Size * ((g.SealedBytes() + BlockBytes - 1) / BlockBytes)
}

func appendSums(sums, data []byte) []byte {
	for block := range slices.Chunk(data, BlockBytes) {
		sums = binary.BigEndian.AppendUint32(sums, crc32.Checksum(block, castagnoli))
	}
	return sums
}

// fileBytes returns the size of a lot's file, before its head is known.
func fileBytes(g geometry.Geometry, lot, grantBytes int) int64 {
	const encodedHash, framing = digest.Size + 2, 512
	rows := g.LotRows(lot)
	room := framing + grantBytes + g.Width()*encodedHash + rows*(encodedHash+sumBytes(g))
	return int64(buffer.RoundUp(room)) + int64(rows)*slotBytes(g)
}

// A fileName says all that a start needs, so that no file has to be opened.
type fileName struct {
	delivery delivery.ID
	lot      int
	bytes    int64
	serial   uint64 // rises, so a file that awaits removal never shares its name
	kind     fileKind
}

type fileKind string

const (
	partialFile fileKind = "part"
	signedFile  fileKind = "lot"
	damagedFile fileKind = "bad"
)

func (n fileName) String() string {
	return fmt.Sprintf("%s-%d-%d-%d.%s", n.delivery, n.lot, n.bytes, n.serial, n.kind)
}

func parseName(text string) (n fileName, ok bool) {
	stem, kind, _ := strings.Cut(text, ".")
	fields := strings.Split(stem, "-")
	n.kind = fileKind(kind)
	if len(fields) != 4 || n.kind != partialFile && n.kind != signedFile && n.kind != damagedFile {
		return n, false
	}
	var errs [4]error
	n.delivery, errs[0] = delivery.ParseID(fields[0])
	n.lot, errs[1] = strconv.Atoi(fields[1])
	n.bytes, errs[2] = strconv.ParseInt(fields[2], 10, 64)
	n.serial, errs[3] = strconv.ParseUint(fields[3], 10, 63)
	return n, errors.Join(errs[:]...) == nil && n.lot < delivery.MaxLots && n.String() == text
}
