// Package tlsrecord opens the records that a TLS 1.3 server sends after the handshake (RFC 8446, section 5), many at a
// time and on any thread. The receiving page needs that, since crypto/tls would do it on the page's only thread.
// The handshake, and all that the client sends, stay with crypto/tls.
//
// It takes only application data. Any other record ends the connection: baton's nodes send no tickets or key updates.
package tlsrecord

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/sha256"
	"crypto/tls"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"

	"golang.org/x/crypto/chacha20poly1305"
)

const (
	headBytes       = 5
	maxPlainBytes   = 1 << 14
	maxSealedBytes  = maxPlainBytes + 256
	applicationData = 23
)

var errRecord = errors.New("tls: the peer has sent a record that is not its application data")

// A State opens the next record. It is secret, and has a fixed size for [binary.Append].
type State struct {
	Suite    uint16
	Key      [32]byte // AES-128 has only the first half
	IV       [12]byte
	Sequence uint64
}

// A KeyLog is a [tls.Config.KeyLogWriter] for one handshake. It keeps only the server's traffic secret.
type KeyLog struct{ secret []byte }

func (l *KeyLog) Write(line []byte) (_ int, err error) {
	if fields := bytes.Fields(line); len(fields) == 3 && string(fields[0]) == "SERVER_TRAFFIC_SECRET_0" {
		l.secret, err = hex.DecodeString(string(fields[2]))
	}
	return len(line), err
}

// State returns the state for the server's first record. It reports false for a cipher suite that it does not know.
func (l *KeyLog) State(suite uint16) (State, bool) {
	s := State{Suite: suite}
	keyBytes, known := map[uint16]int{tls.TLS_AES_128_GCM_SHA256: 16, tls.TLS_CHACHA20_POLY1305_SHA256: 32}[suite]
	if !known || l.secret == nil {
		return s, false
	}
	l.expand(s.Key[:keyBytes], "tls13 key")
	l.expand(s.IV[:], "tls13 iv")
	return s, true
}

// expand is HKDF-Expand-Label with no context.
func (l *KeyLog) expand(into []byte, label string) {
	key, _ := hkdf.Expand(sha256.New, l.secret, string([]byte{0, byte(len(into)), byte(len(label))})+label+"\x00", len(into)) // the length is small
	copy(into, key)
}

func (s *State) aead() (cipher.AEAD, error) {
	if s.Suite == tls.TLS_CHACHA20_POLY1305_SHA256 {
		return chacha20poly1305.New(s.Key[:])
	}
	block, err := aes.NewCipher(s.Key[:16])
	if err != nil {
		return nil, err
	}
	return cipher.NewGCM(block)
}

// whole returns how many whole records begin data, and their bytes.
func whole(data []byte) (records, length int, _ error) {
	for rest := data; len(rest) >= headBytes; rest = data[length:] {
		size := int(binary.BigEndian.Uint16(rest[3:]))
		if rest[0] != applicationData || size > maxSealedBytes {
			if records > 0 {
				break // those come first
			}
			return 0, 0, errRecord
		} else if len(rest) < headBytes+size {
			break
		}
		records, length = records+1, length+headBytes+size
	}
	return records, length, nil
}

// Open decrypts whole records, and moves their contents to the front of data. It returns the length of those, also
// if a later record fails.
func Open(s State, data []byte) (plainBytes int, _ error) {
	aead, err := s.aead()
	if err != nil {
		return 0, err
	} else if _, length, err := whole(data); err != nil || length != len(data) {
		return 0, errRecord
	}
	for rest := data; len(rest) > 0; s.Sequence++ {
		end, nonce := headBytes+int(binary.BigEndian.Uint16(rest[3:])), s.IV
		binary.BigEndian.PutUint64(nonce[4:], binary.BigEndian.Uint64(nonce[4:])^s.Sequence)
		plain, err := aead.Open(rest[headBytes:headBytes], nonce[:], rest[headBytes:end], rest[:headBytes])
		if err != nil {
			return plainBytes, fmt.Errorf("tls: %w", err)
		}
		plain = bytes.TrimRight(plain, "\x00")
		last := len(plain) - 1
		if last < 0 || last > maxPlainBytes || plain[last] != applicationData {
			return plainBytes, errRecord
		}
		plainBytes, rest = plainBytes+copy(data[plainBytes:], plain[:last]), rest[end:]
	}
	return plainBytes, nil
}
