package operate

import (
	"archive/tar"
	"bytes"
	"compress/gzip"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"

	"github.com/spf13/cobra"

	"baton/internal/cli/output"
	"baton/internal/cli/units"
	"baton/internal/core/fault"
	"baton/internal/role/authority"
	"baton/internal/role/relay"
	"baton/internal/storage/lotstore"
	"baton/internal/storage/nodedir"
	"baton/internal/system/disk"
)

// maxBackupBytes is far above the notes of a million invites.
const maxBackupBytes = 1 << 30

// nodeFiles are what a node can't get from the others.
var nodeFiles = []string{"identity/key", "identity/*.json", "identity/" + lotstore.LedgerFile, relay.TrafficFile}

// storeApart is the name of an empty entry in a backup. Its presence says that the node's store may be kept apart
// from the node's folder.
const storeApart = "store-apart"

// backupCommand saves the files that match patterns, in the folder that open returns.
func backupCommand(patterns []string, open func() (dir string, apart bool, err error)) *cobra.Command {
	cmd := &cobra.Command{
		Use: "backup --dir DIR --out FILE", Short: "Save all that can't be replaced in one file", Args: cobra.NoArgs,
		Long: "Save the keys and settings in a new tar.gz file, which `restore --from` reads. It is\nnot encrypted, so keep it as private as the folder.",
	}
	out := cmd.Flags().String("out", "", "the `file` to write")
	require(cmd.MarkFlagRequired("out"))
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		dir, apart, err := open()
		if err != nil {
			return err
		}
		if nodedir.AsCaller(func() error { _, err := os.Lstat(*out); return err }) == nil {
			return fault.Local.Errorf("%s is in the way", *out)
		}
		archive, err := pack(os.DirFS(dir), patterns, apart)
		if err == nil {
			err = nodedir.AsCaller(func() error { return disk.WriteFile(*out, archive, 0o600) })
		}
		if err != nil {
			return fault.Local.Wrap(err)
		}
		return output.For(cmd).Result("backup", output.NewPath(*out), fmt.Sprintf("Wrote %s. It holds a secret key.", output.NewPath(*out).Shown()))
	}
	return cmd
}

func pack(dir fs.FS, patterns []string, apart bool) ([]byte, error) {
	var archive bytes.Buffer
	zipped := gzip.NewWriter(&archive)
	files := tar.NewWriter(zipped)
	for _, pattern := range patterns {
		names, err := disk.Glob(dir, pattern)
		if err != nil {
			return nil, err
		}
		for _, name := range names {
			data, err := fs.ReadFile(dir, name)
			if err == nil {
				err = files.WriteHeader(&tar.Header{Name: name, Mode: 0o600, Size: int64(len(data))})
			}
			if err == nil {
				_, err = files.Write(data)
			}
			if err != nil {
				return nil, err
			}
		}
	}
	if apart {
		if err := files.WriteHeader(&tar.Header{Name: storeApart, Mode: 0o600}); err != nil {
			return nil, err
		}
	}
	err := errors.Join(files.Close(), zipped.Close())
	return archive.Bytes(), err
}

// unpack restores into dir the files of a backup that match patterns. It writes nothing unless the backup is whole.
// It keeps existing files, which may be newer, but sets aside a JSON file that no longer parses.
func unpack(backup, dir string, patterns []string, warn func(string)) (apart bool, _ error) {
	var files map[string][]byte
	err := nodedir.AsCaller(func() (err error) { files, apart, err = readBackup(backup, patterns); return err })
	if err != nil {
		return false, fault.Local.Errorf("%s is no whole backup of this kind of folder: %w", backup, err)
	}
	return apart, putBack(files, dir, patterns, warn)
}

func putBack(files map[string][]byte, dir string, patterns []string, warn func(string)) error {
	names := slices.Sorted(maps.Keys(files))
	for _, name := range names {
		isKey, _ := filepath.Match(patterns[0], name)
		if there, err := disk.ReadFile(filepath.Join(dir, name)); isKey && err == nil && !bytes.Equal(there, files[name]) {
			return fault.Local.Errorf("%s holds another key than the backup", dir)
		}
	}
	keys, err := disk.Glob(os.DirFS(dir), patterns[0])
	if err != nil {
		return fault.Local.Wrap(err)
	} else if len(keys) > 0 && !slices.ContainsFunc(keys, func(name string) bool { return files[name] != nil }) {
		return fault.Local.Errorf("%s holds another key than the backup", dir)
	}
	for _, name := range names {
		path := filepath.Join(dir, name)
		if there, err := disk.ReadFile(path); err == nil && json.Valid(files[name]) && !json.Valid(there) {
			if err := disk.WriteFile(path+".damaged", there, 0o600); err != nil {
				return fault.Local.Wrap(err)
			}
			warn(fmt.Sprintf("%s is damaged, and the backup's takes its place. Any later changes are only in %[1]s.damaged", output.NewPath(path).Shown()))
		} else if _, err := os.Lstat(path); err == nil {
			continue
		}
		if err := errors.Join(disk.MkdirAll(filepath.Dir(path), 0o700), disk.WriteFile(path, files[name], 0o600)); err != nil {
			return fault.Local.Wrap(err)
		}
	}
	return nil
}

func readBackup(backup string, patterns []string) (_ map[string][]byte, apart bool, _ error) {
	file, err := os.Open(backup)
	if err != nil {
		return nil, false, err
	}
	defer file.Close()
	zipped, err := gzip.NewReader(file)
	if err != nil {
		return nil, false, err
	}
	plain := io.LimitReader(zipped, maxBackupBytes)
	files, archive := map[string][]byte{}, tar.NewReader(plain)
	for {
		header, err := archive.Next()
		if errors.Is(err, io.EOF) {
			break
		} else if err != nil {
			return nil, false, err
		}
		apart = apart || header.Name == storeApart
		if filepath.IsLocal(header.Name) && slices.ContainsFunc(patterns, func(pattern string) bool { ok, _ := filepath.Match(pattern, header.Name); return ok }) {
			if files[header.Name], err = io.ReadAll(archive); err != nil {
				return nil, false, err
			}
		}
	}
	if _, err := io.Copy(io.Discard, plain); err != nil { // the checksum comes last
		return nil, false, err
	}
	if len(files) == 0 {
		return nil, false, errors.New("it has none of the files")
	}
	return files, apart, nil
}

func (f *folder) backupCommand() *cobra.Command {
	return backupCommand(nodeFiles, func() (string, bool, error) {
		if node, err := nodedir.Inspect(f.dir); err == nil && errors.Is(node.AskStore(node.CheckStore), nodedir.ErrStoreHangs) {
			_, err := f.inspect()
			return f.dir, true, err
		}
		if err := f.actAsNode(); err != nil {
			return "", false, err
		}
		node, err := nodedir.Inspect(f.dir)
		return f.dir, err == nil && (node.StoreLiesApart() || node.CheckStore() != nil), err
	})
}

func networkBackupCommand() *cobra.Command {
	var dir *string
	cmd := backupCommand(authority.Files, func() (string, bool, error) {
		_, err := authority.Open(*dir)
		return *dir, false, err
	})
	dir = authorityFlag(cmd)
	return cmd
}

func networkRestoreCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "restore --dir DIR --from FILE", Short: "Make the network's folder again from its backup", Args: cobra.NoArgs}
	dir, from := authorityFlag(cmd), cmd.Flags().String("from", "", "the backup's `file`")
	require(cmd.MarkFlagRequired("from"))
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		if _, err := unpack(*from, *dir, authority.Files, output.For(cmd).Warn); err != nil {
			return err
		}
		operator, err := authority.Open(*dir)
		if err == nil {
			err = operator.MarkRestored()
		}
		if err == nil {
			err = operator.Refresh(cmd.Context())
		}
		if err != nil {
			return err
		}
		operator.SwapGateways(cmd.Context())
		text := fmt.Sprintf("The network %q is restored, as of epoch %d.", operator.Network.Name, operator.Network.Epoch)
		if notes, err := operator.RecoverNotes(cmd.Context()); err != nil {
			output.For(cmd).Warn("members who were invited after the backup can't be listed or withdrawn by name, until this command is run again with the network in reach: " + err.Error())
		} else {
			text += fmt.Sprintf("\nThe record nodes gave back %s since the backup.", units.Count(notes, "change"))
		}
		output.For(cmd).Warn("invites that were signed after the backup and are still unused can't be listed; they work until they lapse")
		return output.For(cmd).Result("restore", output.NewPath(*dir), text)
	}
	return cmd
}
