package disk

import (
	"fmt"
	"io"
	"io/fs"
)

// SmallBytes is more than any file of keys, settings or notes holds. The largest
// is the roster of 20,000 relays, at 8 MiB.
const SmallBytes = 64 << 20

// ReadFile is [os.ReadFile] for a small file. It refuses one of more than [SmallBytes].
func ReadFile(path string) ([]byte, error) { return ReadAtMost(path, SmallBytes) }

// ReadAtMost is [os.ReadFile] for a file, pipe or device that must end within maxBytes.
func ReadAtMost(path string, maxBytes int64) ([]byte, error) {
	f, err := openToRead(path)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	if info, err := f.Stat(); err != nil || info.Size() <= maxBytes {
		if data, err := io.ReadAll(io.LimitReader(f, maxBytes+1)); int64(len(data)) <= maxBytes {
			return data, err
		}
	}
	return nil, &fs.PathError{Op: "read", Path: path, Err: fmt.Errorf("it holds more than the %d bytes that such a file can", maxBytes)}
}
