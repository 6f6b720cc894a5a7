package mhl

import (
	"crypto/md5"  //nolint:gosec // a list may ask for it
	"crypto/sha1" //nolint:gosec // likewise
	"crypto/sha512"
	"encoding/hex"
	stdhash "hash"
	"math/big"
	"strings"

	"github.com/cespare/xxhash/v2"
	"github.com/zeebo/xxh3"
)

// An algorithm is one of the six that ASC MHL allows.
type algorithm struct {
	name    string
	cost    int // ranks them by the time that they take
	new     func() stdhash.Hash
	matches func(sum []byte, text string) bool
}

// algorithms has the quickest first.
var algorithms = []algorithm{
	{"xxh3", 0, func() stdhash.Hash { return xxh3.New() }, isHex},
	{"xxh128", 0, func() stdhash.Hash { return xxh3.New128() }, isHex},
	{"xxh64", 0, func() stdhash.Hash { return xxhash.New() }, isHex},
	{"sha1", 1, sha1.New, isHex},
	{"md5", 2, md5.New, isHex},
	{"c4", 2, sha512.New, isC4},
}

func isHex(sum []byte, text string) bool { return strings.EqualFold(hex.EncodeToString(sum), text) }

// isC4 compares a SHA-512 with an id of SMPTE ST 2114: "c4" and 88 digits in base 58.
func isC4(sum []byte, text string) bool {
	const alphabet = "123456789ABCDEFGHJKLMNPQRSTUVWXYZabcdefghijkmnopqrstuvwxyz"
	var digits [88]byte
	left, base, digit := new(big.Int).SetBytes(sum), big.NewInt(int64(len(alphabet))), new(big.Int)
	for i := len(digits) - 1; i >= 0; i-- {
		left.DivMod(left, base, digit)
		digits[i] = alphabet[digit.Int64()]
	}
	return text == "c4"+string(digits[:])
}
