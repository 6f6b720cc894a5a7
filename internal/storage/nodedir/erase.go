package nodedir

import (
	"bytes"
	"errors"
	"fmt"
	"os"

	"baton/internal/core/fault"
)

// erasedText begins the key's file once the key is gone.
const erasedText = "erased"

// ErrKeyErased is the error of a folder whose record node has retired.
var ErrKeyErased = fault.WithHint(errors.New("it has been removed from its network, and has erased its key"),
	"delete the folder and its backups; to serve again, make a new node with `baton record init`")

// EraseKey writes over the node's key where it lies, since a deleted file would leave it on the disk.
// The folder can't be opened afterwards.
func (n *Node) EraseKey() error {
	if err := n.CheckIdentity(); err != nil {
		return err
	}
	file, err := os.OpenFile(identityPath(n.Dir, keyFile), os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	info, err := file.Stat()
	if err == nil {
		_, err = fmt.Fprintf(file, "%-*s", info.Size(), erasedText)
	}
	return errors.Join(err, file.Sync(), file.Close())
}

func isErased(secret []byte) bool { return string(bytes.TrimSpace(secret)) == erasedText }
