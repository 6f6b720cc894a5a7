package source

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"
)

func TestAWriteThatIsUnderWayIsWaitedOut(t *testing.T) { wantWriteWaitedOut(t, awaitWrite) }

func TestAKnownWritersCallIsWaitedOutToo(t *testing.T) {
	wantWriteWaitedOut(t, func(file *os.File) bool { return !new(Source).settle(file, fingerprint{}) })
}

// wantWriteWaitedOut calls wait during one long write. It must return true, and only after that write.
func wantWriteWaitedOut(t *testing.T, wait func(*os.File) bool) {
	const size = 128 << 20
	path := filepath.Join(t.TempDir(), "a")
	writer, err := os.Create(path)
	if err != nil {
		t.Fatal(err)
	}
	defer writer.Close()
	reader, err := os.Open(path)
	if err != nil || writer.Truncate(size) != nil {
		t.Fatal("no file to write to: ", err)
	}
	defer reader.Close()
	if !new(volumes).keepsChangeTimes(reader) {
		t.Skip("a source on this file system is read twice")
	}
	written := make(chan error, 1)
	go func() {
		_, err := writer.WriteAt(bytes.Repeat([]byte{1}, size), 0)
		written <- err
	}()
	var first, last [1]byte
	for first[0] == 0 && len(written) == 0 {
		_, _ = reader.ReadAt(first[:], 0)
	}
	awaited := wait(reader)
	_, _ = reader.ReadAt(last[:], size-1)
	if err := <-written; err != nil || !awaited || last[0] != 1 {
		t.Errorf("the wait returned %v, the last byte is %d, and the write's error %v", awaited, last[0], err)
	}
}
