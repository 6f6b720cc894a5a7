package home

import (
	"archive/tar"
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"slices"

	"baton/internal/core/fault"
	"baton/internal/core/listing"
	"baton/internal/core/statement"
	"baton/internal/system/disk"
)

// backupMark is the first file of a backup, and names its format.
const backupMark = "baton-backup-1"

// maxBackedUpBytes bounds one file of a backup. The largest are a delivery's file list and a correction's recipe.
const maxBackedUpBytes = max(listing.MaxEncodedBytes, statement.MaxRecipeBytes) + 1<<10

// backedUp are the patterns of the files in a backup, in its order. Beside the
// identity and the names, they are the titles and file lists that no relay has
// once a delivery is released.
var backedUp = slices.Concat([]string{keyFile}, inAnnexes(append([]string{annexMark}, ofANetwork...)), ofANetwork)

// ofANetwork are the files that a home and each of its annexes have, with the membership last.
var ofANetwork = []string{networkFile, contactsFile, formerFile, groupsFile, workFolder + "/labels/*/*", workFolder + "/received/*/*", membershipFile}

func inAnnexes(patterns []string) (all []string) {
	for _, pattern := range patterns {
		all = append(all, annexFolder+"/*/"+pattern)
	}
	return all
}

// Backup writes all that another machine needs to be this user: a tar archive,
// encrypted in the age format. A protected key stays protected inside it.
func (h *Home) Backup(to io.Writer, passphrase string) error {
	sealed, err := encrypt(to, passphrase)
	if err != nil {
		return err
	}
	archive, files := tar.NewWriter(sealed), os.DirFS(h.Root())
	if err := archive.WriteHeader(&tar.Header{Name: backupMark, Mode: privateFile}); err != nil {
		return err
	}
	for _, pattern := range backedUp {
		names, err := disk.Glob(files, pattern)
		if err != nil {
			return fault.Local.Errorf("back up %s: %w", h.Dir, err)
		}
		for _, name := range names {
			if err := archiveFile(archive, files, name); err != nil {
				return fault.Local.Wrap(err)
			}
		}
	}
	return errors.Join(archive.Close(), sealed.Close())
}

func archiveFile(archive *tar.Writer, files fs.FS, name string) error {
	if path.Ext(name) == ".tmp" { // another command is writing it
		return nil
	}
	if info, err := fs.Stat(files, name); err != nil || info.IsDir() { // a folder here belongs to another program
		return err
	} else if info.Size() > maxBackedUpBytes { // a restore would refuse the whole backup
		return fmt.Errorf("%s is too large to be one of baton's files: move it out of the home", name)
	}
	data, err := fs.ReadFile(files, name)
	if err == nil {
		err = archive.WriteHeader(&tar.Header{Name: name, Size: int64(len(data)), Mode: privateFile})
	}
	if err == nil {
		_, err = archive.Write(data)
	}
	return err
}

// Restore makes a home in dir from a backup, and returns it as [Peek] does. It
// never replaces a key. The home counts as joined only once all of the backup is
// checked and stored, so a restore that failed can be run again.
func Restore(dir string, backup io.Reader, passphrase string) (*Home, error) {
	plain, err := decrypt(backup, passphrase)
	if err != nil {
		return nil, err
	}
	h := &Home{Dir: dir}
	if err := disk.MkdirAll(dir, privateFolder); err != nil {
		return nil, fault.Local.Wrap(err)
	}
	unlock, err := disk.Lock(h.path("join.lock"), "restoring into "+dir)
	if err != nil {
		return nil, err
	}
	defer unlock()
	if _, err := os.Lstat(h.path(membershipFile)); err == nil {
		if err := h.restoreKey(plain); err != nil {
			return nil, err
		}
		return Peek(dir)
	}
	membership, err := unpackWhole(plain, h.restoreFile)
	if err != nil {
		return nil, err
	}
	if err := syncUpwards(h.Disk, dir); err != nil {
		return nil, fault.Local.Wrap(err)
	}
	if err := disk.WriteFile(h.path(membershipFile), membership, privateFile); err != nil {
		return nil, fault.Local.Wrap(err)
	}
	return Peek(dir)
}

var errDamagedBackup = fault.Integrity.Errorf("the backup is damaged or cut short")

func (h *Home) occupied() error {
	return fault.WithHint(fault.Local.Errorf("%s already holds a key, which is never replaced", h.Dir), "set "+Variable+" to another folder")
}

// restoreKey gives a joined home its lost key back. The home's other files stay, since they are newer than the backup's.
func (h *Home) restoreKey(plain io.Reader) error {
	if _, err := os.Lstat(h.path(keyFile)); !errors.Is(err, fs.ErrNotExist) {
		return h.occupied()
	}
	own, err := disk.ReadFile(h.path(membershipFile))
	if err != nil {
		return fault.Local.Wrap(err)
	}
	var key []byte
	membership, err := unpackWhole(plain, func(name string, data []byte) error {
		if name == keyFile {
			key = data
		}
		return nil
	})
	switch {
	case err != nil:
		return err
	case key == nil:
		return errDamagedBackup
	case !bytes.Equal(own, membership):
		return fault.WithHint(fault.Local.Errorf("%s has lost its key, but its %s is not this backup's", h.Dir, membershipFile), "set "+Variable+" to another folder")
	}
	return h.restoreFile(keyFile, key)
}

// unpackWhole is like [unpack], and also checks that the backup is complete.
func unpackWhole(plain io.Reader, store func(name string, data []byte) error) (membership []byte, err error) {
	if membership, err = unpack(tar.NewReader(plain), store); err != nil {
		return nil, err
	}
	if _, err := io.Copy(io.Discard, plain); err != nil || membership == nil {
		return nil, errDamagedBackup
	}
	return membership, nil
}

// unpack stores the files of a backup, except the membership, which it returns.
func unpack(archive *tar.Reader, store func(name string, data []byte) error) (membership []byte, err error) {
	if first, err := archive.Next(); err != nil {
		return nil, errDamagedBackup
	} else if first.Name != backupMark {
		return nil, fault.Integrity.Errorf("it is no backup of baton's, or is from a newer baton")
	}
	for {
		file, err := archive.Next()
		if errors.Is(err, io.EOF) {
			return membership, nil
		} else if err != nil || file.Size > maxBackedUpBytes || !isBackedUp(file.Name) {
			return nil, errDamagedBackup
		}
		data, err := io.ReadAll(archive)
		if err != nil {
			return nil, errDamagedBackup
		}
		if file.Name == membershipFile {
			membership = data
		} else if err := store(file.Name, data); err != nil {
			return nil, err
		}
	}
}

func isBackedUp(name string) bool {
	_, err := filepath.Localize(name)
	return err == nil && slices.ContainsFunc(backedUp, func(pattern string) bool {
		matches, _ := path.Match(pattern, name)
		return matches
	})
}

func (h *Home) restoreFile(name string, data []byte) error {
	target := h.path(name)
	if old, err := disk.ReadFile(target); name == keyFile && !errors.Is(err, fs.ErrNotExist) && !bytes.Equal(old, data) {
		return h.occupied()
	}
	err := disk.MkdirAll(filepath.Dir(target), privateFolder)
	if err == nil {
		err = disk.WriteFile(target, data, privateFile)
	}
	if err != nil {
		return fault.Local.Wrap(fmt.Errorf("restore %s: %w", name, err))
	}
	return nil
}
