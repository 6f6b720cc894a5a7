package crypt_test

import (
	"bytes"
	"testing"

	"baton/internal/core/crypt"
	"baton/internal/core/geometry"
)

func TestPadMakesTheRestOfAPiece(t *testing.T) {
	key := crypt.Key{1}
	for _, n := range []int{0, 1, 15, 16, 17, 4095, 4096} {
		plain, want := make([]byte, 4096), make([]byte, 4096+geometry.Overhead)
		copy(plain, bytes.Repeat([]byte{7}, n))
		key.Seal(want, plain, 3)
		got := bytes.Repeat([]byte{0xff}, len(want))
		copy(got, want[:crypt.NonceBytes+n])
		if key.Pad(got, n, 3); !bytes.Equal(got, want) {
			t.Errorf("padding after %d bytes gives another piece", n)
		}
	}
}
