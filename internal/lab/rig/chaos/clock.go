package chaos

import (
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"time"
)

// clockVariable names the file that holds a process's offset, in seconds.
const clockVariable = "BATON_LAB_CLOCK"

// offsetSource is added to package time. As with a real jump, only the wall clock moves.
const offsetSource = `
var labOffset = func() *int64 {
	path, _ := syscall.Getenv("` + clockVariable + `")
	fd, err := syscall.Open(path, syscall.O_RDONLY, 0)
	if err != nil {
		return new(int64)
	}
	defer syscall.Close(fd)
	page, err := syscall.Mmap(fd, 0, 8, syscall.PROT_READ, syscall.MAP_SHARED)
	if err != nil {
		panic(err)
	}
	return (*int64)(unsafe.Pointer(&page[0]))
}()
`

// BuildWithClock compiles baton, from the module that holds the working
// directory, against a package time whose wall clock the lab can move.
func BuildWithClock(ctx context.Context, dir string) (string, error) {
	root, err := exec.CommandContext(ctx, "go", "env", "GOROOT").Output()
	if err != nil {
		return "", err
	}
	timeDir := filepath.Join(strings.TrimSpace(string(root)), "src", "time")
	source, err := os.ReadFile(filepath.Join(timeDir, "time.go"))
	if err != nil {
		return "", err
	}
	const now = "func Now() Time {\n\tsec, nsec, mono := runtimeNow()\n"
	if !strings.Contains(string(source), now) {
		return "", errors.New("this version of Go has a time.Now that the lab can't move")
	}
	files := map[string]string{
		"time.go":   strings.Replace(string(source), now, now+"\tsec += *labOffset\n", 1),
		"offset.go": "package time\nimport (\"syscall\"; \"unsafe\")\n" + offsetSource,
	}
	replace := map[string]string{}
	for name, text := range files {
		replace[filepath.Join(timeDir, name)] = filepath.Join(dir, name)
		err = errors.Join(err, os.WriteFile(filepath.Join(dir, name), []byte(text), 0o644))
	}
	overlay, _ := json.Marshal(struct{ Replace map[string]string }{replace}) // strings always encode
	overlayFile, program := filepath.Join(dir, "overlay.json"), filepath.Join(dir, "baton")
	if err := errors.Join(err, os.WriteFile(overlayFile, overlay, 0o644)); err != nil {
		return "", err
	}
	return program, run(ctx, "", "go", "build", "-overlay", overlayFile, "-o", program, "baton/cmd/baton")
}

// A Clock is the offset of the processes, from [BuildWithClock], that run with its variable.
type Clock struct{ path string }

// NewClock keeps a clock in a new file.
func NewClock(path string) (*Clock, error) {
	return &Clock{path}, os.WriteFile(path, make([]byte, 8), 0o644)
}

// Variable returns the entry for a process's environment.
func (c *Clock) Variable() string { return clockVariable + "=" + c.path }

func (c *Clock) env() []string { return []string{"GOMAXPROCS=2", c.Variable()} }

// Set moves the clock.
func (c *Clock) Set(offset time.Duration) error {
	file, err := os.OpenFile(c.path, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	return errors.Join(binary.Write(file, binary.NativeEndian, int64(offset/time.Second)), file.Close())
}
