package listing

import (
	"encoding/binary"

	"baton/internal/core/digest"
)

// The encoding starts with magic and then the version. docs/design/formats.md gives
// the layout. It is a stream of varints and not CBOR so that a million entries
// are decoded in one pass, with no second copy of them in memory.
const (
	magic   = "baton-listing"
	version = 1
)

// chunkBytes is how much of an encoding is in memory while it is hashed.
const chunkBytes = 64 << 10

// Encode returns the only encoding of l, which must be valid.
func (l *Listing) Encode() []byte {
	size := 0
	l.encode(func(chunk []byte) { size += len(chunk) })
	out := make([]byte, 0, size)
	l.encode(func(chunk []byte) { out = append(out, chunk...) })
	return out
}

// Hash is equal for two listings when their encodings are.
func (l *Listing) Hash() digest.Hash {
	var hash digest.Hash
	l.encode(func(chunk []byte) { hash = digest.Sum("listing", hash[:], chunk) })
	return hash
}

func (l *Listing) encode(emit func(chunk []byte)) {
	out := append([]byte(magic), version)
	for _, text := range []string{l.Name, l.Title, l.Note} {
		out = appendText(out, text)
	}
	out = binary.AppendUvarint(out, uint64(len(l.Entries)))
	var last, lastFile Entry
	for _, e := range l.Entries {
		if len(out) >= chunkBytes {
			emit(out)
			out = out[:0]
		}
		out = appendEntry(out, e, last, lastFile)
		if last = e; e.Kind == File {
			lastFile = e
		}
	}
	emit(out)
}

func appendEntry(out []byte, e, last, lastFile Entry) []byte {
	shared := sharedPrefix(last.Name, e.Name)
	out = append(out, byte(e.Kind))
	out = binary.AppendVarint(out, int64(e.Parent-last.Parent))
	out = binary.AppendUvarint(out, uint64(shared))
	out = appendText(out, e.Name[shared:])
	switch e.Kind {
	case File:
		out = binary.AppendUvarint(out, uint64(e.Mode^lastFile.Mode))
		out = binary.AppendVarint(out, e.Size-lastFile.Size)
		out = binary.AppendVarint(out, e.ModTime-lastFile.ModTime)
	case Folder:
		out = binary.AppendUvarint(out, uint64(e.Mode))
	case Symlink:
		out = appendText(out, e.Target)
	}
	return out
}

func appendText(out []byte, text string) []byte {
	return append(binary.AppendUvarint(out, uint64(len(text))), text...)
}

func sharedPrefix(a, b string) int {
	n := 0
	for n < min(len(a), len(b)) && a[n] == b[n] {
		n++
	}
	return n
}
