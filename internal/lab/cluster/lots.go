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
	_ = filepath.WalkDir(n.Dir, func(path string, _ fs.DirEntry, _ error) error {
		if fields := strings.Split(filepath.Base(path), "-"); filepath.Ext(path) == ".lot" && len(fields) > 1 {
			lot, _ := strconv.Atoi(fields[1])
			files[lot] = path
		}
		return nil
	})
	return files
}
