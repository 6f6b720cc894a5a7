//go:build js

package main

import (
	"crypto/aes"
	"crypto/cipher"
	"slices"

	"baton/internal/core/crypt"
)

// A webGCM is AES-256-GCM by WebCrypto, with no additional data.
type webGCM struct{ key crypt.PieceKey }

func newWebGCM(key crypt.PieceKey) cipher.AEAD { return &webGCM{key} }

func (*webGCM) NonceSize() int { return crypt.NonceBytes }
func (*webGCM) Overhead() int  { return aes.BlockSize }

func (g *webGCM) Seal(dst, nonce, plain, additional []byte) []byte {
	sealed, err := g.run("encrypt", dst, nonce, plain, additional, len(plain)+g.Overhead())
	if err != nil {
		panic(err) // only for lack of memory
	}
	return sealed
}

func (g *webGCM) Open(dst, nonce, sealed, additional []byte) ([]byte, error) {
	return g.run("decrypt", dst, nonce, sealed, additional, max(len(sealed)-g.Overhead(), 0))
}

// run appends the operation's result, which has so many bytes, to dst.
func (g *webGCM) run(operation string, dst, nonce, input, additional []byte, length int) ([]byte, error) {
	if len(additional) > 0 || len(nonce) != g.NonceSize() {
		panic("pieces have a nonce of the usual size, and no additional data")
	}
	all := slices.Grow(dst, length)[:len(dst)+length]
	secrets, giveSecrets := lend(slices.Concat(g.key[:], nonce))
	defer giveSecrets()
	from, giveInput := lend(input)
	defer giveInput()
	to, giveOutput := lend(all[len(dst):])
	defer giveOutput()
	if _, err := do(host, "gcm", operation, secrets, from, len(input), to); err != nil {
		return nil, err
	}
	return all, nil
}
