package crypt

import (
	"crypto/aes"
	"crypto/subtle"
	"slices"
)

// Pad completes a sealed piece of which only the nonce and the first n bytes of
// ciphertext are there, on the assumption that the rest of its plaintext is
// zeros. It proves nothing: the caller still checks the piece's hash.
func (k Key) Pad(sealed []byte, n, index int) { k.Piece(index).Pad(sealed, n) }

// Pad is [Key.Pad] for its piece.
func (k PieceKey) Pad(sealed []byte, n int) {
	nonce, plain, aead := sealed[:NonceBytes], Plain(sealed), k.aead()
	stream := make([]byte, n, n+aes.BlockSize)
	subtle.XORBytes(plain, plain[:n], aead.Seal(stream[:0], nonce, stream, nil))
	clear(plain[n:])
	aead.Seal(plain[:0], slices.Clone(nonce), plain, nil)
}
