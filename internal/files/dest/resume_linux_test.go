package dest

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"

	"baton/internal/lab/kit/long"
)

const childArgs = "DEST_TEST_CHILD"

func TestAKillAtEveryStep(t *testing.T) {
	long.Only(t)
	if args := strings.Split(os.Getenv(childArgs), "\n"); len(args) == 4 {
		receiveUntilKilled(t, args)
		return
	}
	atEveryStep(t, func(t *testing.T, p *parcel, out string, overwrite bool, step int) string {
		t.Helper()
		child := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^TestAKillAtEveryStep$")
		child.Env = append(os.Environ(), fmt.Sprintf("%s=%s\n%s\n%v\n%d", childArgs, p.dir, out, overwrite, step))
		output, err := child.Output()
		if exit, ok := errors.AsType[*exec.ExitError](err); ok && !exit.Exited() {
			return string(output)
		} else if err != nil {
			t.Fatalf("%v: %s", err, output)
		}
		return ""
	})
}

func receiveUntilKilled(t *testing.T, args []string) {
	t.Helper()
	left, err := strconv.Atoi(args[3])
	must(t, err)
	var mu sync.Mutex
	packDir(t, args[0]).mustReceive(t, args[1], Options{Consent: Consent{Overwrite: args[2] == "true"}}, spy{before: func(call, _ string) error {
		mu.Lock()
		defer mu.Unlock()
		if left--; left == 0 {
			_, _ = os.Stdout.WriteString(call)
			return syscall.Kill(os.Getpid(), syscall.SIGKILL)
		}
		return nil
	}})
}

// A write that found no block leaves a hole, and a length that only the cache knows.
func TestTheLengthOfAFileThatEndsInAHoleIsNotTrusted(t *testing.T) {
	const size = 1 << 20
	f, err := os.Create(filepath.Join(t.TempDir(), "kept"))
	must(t, err)
	defer f.Close()
	_, err = f.WriteString("only its start was stored")
	must(t, errors.Join(err, f.Truncate(size)))
	if hasStoredLength(f, size) {
		t.Error("a rerun would not set its length again")
	}
}
