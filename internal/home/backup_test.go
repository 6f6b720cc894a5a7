package home

import (
	"archive/tar"
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"filippo.io/age"

	"baton/internal/core/fault"
)

// backupOf returns an archive of empty files, under a passphrase that is quick to try.
func backupOf(t *testing.T, names ...string) []byte {
	var backup bytes.Buffer
	lock, _ := age.NewScryptRecipient("words")
	lock.SetWorkFactor(1)
	sealed, err := age.Encrypt(&backup, lock)
	archive := tar.NewWriter(sealed)
	for _, name := range names {
		err = errors.Join(err, archive.WriteHeader(&tar.Header{Name: name}))
	}
	if err := errors.Join(err, archive.Close(), sealed.Close()); err != nil {
		t.Fatal(err)
	}
	return backup.Bytes()
}

func TestABadBackupMakesNoIdentity(t *testing.T) {
	whole := backupOf(t, backupMark, keyFile, membershipFile)
	for what, backup := range map[string][]byte{
		"cut short":       whole[:len(whole)-1],
		"with more":       append(bytes.Clone(whole), 0),
		"not encrypted":   []byte(ann.Secret()),
		"of a new format": backupOf(t, "baton-backup-2", keyFile, membershipFile),
		"with no member":  backupOf(t, backupMark, keyFile),
		"with a stray":    backupOf(t, backupMark, "stray", membershipFile),
		"with a way out":  backupOf(t, backupMark, "work/received/../..", membershipFile),
	} {
		dir := t.TempDir()
		_, err := Restore(dir, bytes.NewReader(backup), "words")
		if _, peeked := Peek(dir); !fault.Integrity.Has(err) || !errors.Is(peeked, ErrNotJoined) {
			t.Errorf("a backup %s gives %v, and then %v", what, err, peeked)
		}
	}
}

func TestARestoreKeepsTheKeyOfAnUnfinishedJoin(t *testing.T) {
	path := filepath.Join(t.TempDir(), keyFile)
	if err := os.WriteFile(path, []byte(ann.Secret()), privateFile); err != nil {
		t.Fatal(err)
	}
	_, err := Restore(filepath.Dir(path), bytes.NewReader(backupOf(t, backupMark, keyFile, membershipFile)), "words")
	if key, _ := readKey(path); !fault.Local.Has(err) || key == nil {
		t.Errorf("the restore gives %v, and leaves %v", err, key)
	}
}

func TestABackupHasADeliverysNotesAndNoFolderBesideThem(t *testing.T) {
	t.Parallel()
	h, restored := &Home{Dir: t.TempDir()}, &Home{Dir: t.TempDir()}
	begun, finished, places := t.TempDir(), t.TempDir(), h.Places("received", "id")
	var backup bytes.Buffer
	if err := errors.Join(places.Note(begun), places.Arrivals().Note(finished),
		os.Mkdir(filepath.Join(places.dir, "@eaDir"), privateFolder), h.Backup(&backup, "words")); err != nil {
		t.Fatal(err)
	}
	plain, err := decrypt(&backup, "words")
	if err == nil {
		_, err = unpack(tar.NewReader(plain), restored.restoreFile)
	}
	places = restored.Places("received", "id")
	if used, arrived := places.Folders(), places.Arrivals().Folders(); err != nil || !slices.Equal(used, []string{begun}) || !slices.Equal(arrived, []string{finished}) {
		t.Errorf("the restore gives %v, the places %q and the arrivals %q", err, used, arrived)
	}
}

func TestAHomeThatHasLostItsKeyGetsOnlyItsOwnKeyBack(t *testing.T) {
	for membership, own := range map[string]bool{"": true, "another's": false} {
		h := &Home{Dir: t.TempDir()}
		if err := errors.Join(os.WriteFile(h.path(membershipFile), []byte(membership), privateFile),
			os.WriteFile(h.path(contactsFile), []byte("newer"), privateFile)); err != nil {
			t.Fatal(err)
		}
		whole := backupOf(t, backupMark, keyFile, contactsFile, membershipFile)
		for _, backup := range [][]byte{whole[:len(whole)-1], whole} {
			_, err := Restore(h.Dir, bytes.NewReader(backup), "words")
			_, missing := os.Stat(h.path(keyFile))
			if contacts, _ := os.ReadFile(h.path(contactsFile)); (missing == nil) != (own && len(backup) == len(whole)) || string(contacts) != "newer" {
				t.Errorf("with the membership %q it gives %v, the key %v and the contacts %q", membership, err, missing, contacts)
			}
		}
	}
}
