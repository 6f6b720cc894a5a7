package cluster

import (
	"bytes"
	"encoding/binary"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"strings"

	"baton/internal/core/geometry"
	"baton/internal/core/identity"
)

// ReadLot returns a lot's file with zeros for the signatures behind its pieces, which only some copies have. Every
// other byte is the same in all sound copies.
func ReadLot(path string) ([]byte, error) {
	const lengthAt, preamble, page = 12, 20, geometry.Align
	const padding = geometry.Overhead + len(identity.Signature{})
	file, err := os.ReadFile(path)
	if len(file) < preamble {
		return file, err
	}
	header, zeros := preamble+int64(binary.BigEndian.Uint32(file[lengthAt:])), make([]byte, page-padding)
	for at := len(file)/page*page - page; int64(at) >= header; at -= page {
		if bytes.Equal(file[at+padding:at+page], zeros) { // the last page of a slot
			clear(file[at+geometry.Overhead : at+padding])
		}
	}
	return file, err
}

// SignedLots returns the file of each lot that a relay has signed for. It is for
// a relay that holds one delivery.
func (n *Node) SignedLots() map[int]string {
	files := map[int]string{}
	for _, path := range n.Files("*-*.lot") {
		lot, _ := strconv.Atoi(strings.Split(filepath.Base(path), "-")[1])
		files[lot] = path
	}
	return files
}

// Files returns the paths in the node's folder whose last element matches pattern.
func (n *Node) Files(pattern string) (paths []string) {
	_ = filepath.WalkDir(n.Dir, func(path string, _ fs.DirEntry, _ error) error {
		if matches, _ := filepath.Match(pattern, filepath.Base(path)); matches {
			paths = append(paths, path)
		}
		return nil // a running node's files come and go
	})
	return paths
}
