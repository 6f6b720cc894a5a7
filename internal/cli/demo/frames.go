package demo

import (
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
)

const frames, frameBytes = 100, 500_000

func writeFrames(dir string) error {
	reel := filepath.Join(dir, "reel-1")
	if err := os.MkdirAll(reel, 0o700); err != nil {
		return err
	}
	frame := make([]byte, frameBytes)
	for i := range frames {
		rand.Read(frame)
		if err := os.WriteFile(filepath.Join(reel, fmt.Sprintf("frame-%04d.dpx", i)), frame, 0o600); err != nil {
			return err
		}
	}
	return nil
}

// sumFolder hashes the names and contents of dir's files, independently of baton's own checks.
func sumFolder(dir string) (string, error) {
	folder, sum := os.DirFS(dir), sha256.New()
	err := fs.WalkDir(folder, ".", func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		content, err := fs.ReadFile(folder, path)
		fmt.Fprintf(sum, "%q %x\n", path, sha256.Sum256(content))
		return err
	})
	return hex.EncodeToString(sum.Sum(nil)), err
}
