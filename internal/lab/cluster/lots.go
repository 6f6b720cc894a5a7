package cluster

import (
	"io/fs"
	"path/filepath"
	"strconv"
	"strings"
)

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
