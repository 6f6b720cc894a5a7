package chaos

import (
	"bytes"
	"encoding/base64"
	"encoding/binary"
	"encoding/hex"
	"slices"
)

// secrets finds any of many byte strings in one pass: raw, in hex, or in base64 at any offset.
type secrets struct {
	count int
	forms map[uint32][]form // by their first four bytes
	maybe []bool            // by the hash of those
}

type form struct {
	name  string
	bytes []byte
}

const filterBits = 18

func newSecrets() *secrets {
	return &secrets{forms: map[uint32][]form{}, maybe: make([]bool, 1<<filterBits)}
}

func slot(start uint32) uint32 { return start * 2654435761 >> (32 - filterBits) }

// add takes a secret of at least 8 bytes.
func (s *secrets) add(name string, secret []byte) {
	s.count++
	forms := [][]byte{slices.Clone(secret), hex.AppendEncode(nil, secret)}
	for skip := range 3 {
		whole := secret[skip:][:(len(secret)-skip)/3*3]
		forms = append(forms, base64.StdEncoding.AppendEncode(nil, whole), base64.URLEncoding.AppendEncode(nil, whole))
	}
	for _, text := range forms {
		start := binary.LittleEndian.Uint32(text)
		s.forms[start], s.maybe[slot(start)] = append(s.forms[start], form{name, text}), true
	}
}

// in names the secrets that data holds.
func (s *secrets) in(data []byte) (found []string) {
	for ; len(data) >= 4; data = data[1:] {
		start := binary.LittleEndian.Uint32(data)
		if !s.maybe[slot(start)] {
			continue
		}
		for _, f := range s.forms[start] {
			if bytes.HasPrefix(data, f.bytes) && !slices.Contains(found, f.name) {
				found = append(found, f.name)
			}
		}
	}
	return found
}
