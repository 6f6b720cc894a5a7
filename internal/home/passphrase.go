package home

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"runtime/debug"

	"filippo.io/age"
	"filippo.io/age/armor"

	"baton/internal/core/fault"
	"baton/internal/core/identity"
	"baton/internal/system/disk"
)

// ErrProtected means that the key needs a passphrase.
var ErrProtected = errors.New("the key is protected by a passphrase")

// Unlock sets h.Key from a key that is protected.
func (h *Home) Unlock(passphrase string) error {
	data, err := disk.ReadFile(h.keyPath())
	if err != nil {
		return err
	}
	plain, err := decrypt(armor.NewReader(bytes.NewReader(data)), passphrase)
	var secret []byte
	if err == nil {
		secret, err = io.ReadAll(plain)
	}
	if err == nil {
		h.Key, err = identity.ParseSecret(string(secret))
	}
	if err != nil {
		return fmt.Errorf("%s: %w", h.keyPath(), err)
	}
	return nil
}

// Protect stores h.Key under a passphrase, or under none if that is "". After a
// crash the key is there under the old passphrase or the new.
func (h *Home) Protect(passphrase string) error {
	stored := []byte(h.Key.Secret() + "\n")
	if passphrase != "" {
		var text bytes.Buffer
		armored := armor.NewWriter(&text)
		sealed, err := encrypt(armored, passphrase)
		if err != nil {
			return err
		}
		_, err = sealed.Write(stored)
		if err := errors.Join(err, sealed.Close(), armored.Close()); err != nil {
			return err
		}
		stored = text.Bytes()
	}
	path, err := filepath.EvalSymlinks(h.keyPath()) // replacing a symlink would leave the key as it was
	if err != nil {
		return fault.Local.Wrap(err)
	}
	return fault.Local.Wrap(h.Disk.WriteFile(path, stored, privateFile))
}

// readKey returns [ErrProtected] for a key that needs [Home.Unlock].
func readKey(path string) (*identity.Key, error) {
	data, err := disk.ReadFile(path)
	if err != nil {
		return nil, err
	} else if bytes.HasPrefix(data, []byte(armor.Header)) {
		return nil, ErrProtected
	}
	key, err := identity.ParseSecret(string(data))
	if err != nil {
		return nil, fault.WithHint(fmt.Errorf("%s: %w", path, err), "restore a backup into a new "+Variable+" with `baton key restore`")
	}
	return key, nil
}

func encrypt(to io.Writer, passphrase string) (io.WriteCloser, error) {
	lock, err := age.NewScryptRecipient(passphrase)
	if err != nil {
		return nil, err
	}
	return age.Encrypt(to, lock)
}

func decrypt(from io.Reader, passphrase string) (io.Reader, error) {
	defer debug.FreeOSMemory() // scrypt's 256 MiB must not add to a transfer's buffers
	key, err := age.NewScryptIdentity(passphrase)
	if err != nil {
		return nil, err
	}
	plain, err := age.Decrypt(from, key)
	if _, wrong := errors.AsType[*age.NoIdentityMatchError](err); wrong {
		return nil, fault.Usage.Errorf("the passphrase is wrong")
	} else if err != nil { // the library's words may quote the file, which may be a secret
		return nil, fault.Integrity.Errorf("it is damaged, or was not written by `baton key`")
	}
	return plain, nil
}
