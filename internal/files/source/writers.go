package source

// A copy or a render that has stalled leaves a file that is cut short, and whose size and times stand still. Only its
// open descriptor shows it.

import (
	"context"
	"io/fs"
	"os"
	"slices"
	"sync"
	"time"

	"baton/internal/core/fault"
	"baton/internal/core/printable"
	"baton/internal/files/tree"
	"baton/internal/system/wait"
)

// writersPatience is how long a scan waits for all writers together.
const writersPatience = time.Minute

// A BeingWrittenError names the files that programs have open for writing.
type BeingWrittenError struct {
	error
	Paths []string // on this computer, sorted
}

// HasWriter reports whether a program is known to have the file at path open for writing. Readers don't count. Linux
// tells that only to the file's owner and to root, and not on NFS or SMB. Windows always tells, and macOS never.
func HasWriter(path string) bool {
	file, err := os.OpenFile(path, tree.ReadOnly, 0)
	if err != nil {
		return false
	}
	defer file.Close()
	written, _ := new(volumes).hasWriter(file)
	return written
}

// A written is a file with a known writer.
type written struct {
	path string
	own  bool // the writer is this program, so no wait can help
}

// writers are the files in which a scan has found one.
type writers struct {
	output []fs.FileInfo // see [ownOutput]
	mu     sync.Mutex
	files  []written
}

// ownOutput returns the files behind this program's standard output and standard error.
func ownOutput() (all []fs.FileInfo) {
	for _, stream := range []*os.File{os.Stdout, os.Stderr} {
		if info, err := stream.Stat(); err == nil && info.Mode().IsRegular() {
			all = append(all, info)
		}
	}
	return all
}

// noteWriter notes entry i, which is open as file, if it has a known writer. Any evidence but the bytes rules that out.
func (s *Source) noteWriter(i int, file *os.File, info fs.FileInfo) {
	own := slices.ContainsFunc(s.writers.output, func(out fs.FileInfo) bool { return os.SameFile(out, info) })
	found := own
	if !own && (info.Size() == 0 || s.evidence[i] == byBytes) {
		found, _ = s.volumes.hasWriter(file)
	}
	if found {
		s.writers.mu.Lock()
		defer s.writers.mu.Unlock()
		s.writers.files = append(s.writers.files, written{s.tree.RealPath(i), own})
	}
}

// beingWritten returns a [*BeingWrittenError], or nil for no files.
func beingWritten(files []written) error {
	if len(files) == 0 {
		return nil
	}
	var problems tree.Problems
	var paths []string
	hint := "run the same command again once they are closed, or leave them out with --exclude; --open-files sends them as they are now"
	for _, f := range files {
		why := "a program has it open for writing"
		if f.own {
			why, hint = "this program's own output goes there", "direct the output to a file outside of what you send, or leave that file out with --exclude"
		}
		problems.Add(f.path, why)
		paths = append(paths, f.path)
	}
	slices.Sort(paths)
	return fault.WithHint(fault.Local.Wrap(&BeingWrittenError{problems.Err("these files may be unfinished"), paths}), hint)
}

// awaitWriters returns nil once the files are closed.
func awaitWriters(ctx context.Context, files []written, deadline time.Time, waiting func(string)) error {
	for len(files) > 0 {
		if !time.Now().Before(deadline) || slices.ContainsFunc(files, func(f written) bool { return f.own }) {
			return beingWritten(files)
		}
		waiting("a program has " + printable.Text(files[0].path) + " open for writing")
		if err := wait.Sleep(ctx, time.Second); err != nil {
			return err
		}
		files = slices.DeleteFunc(files, func(f written) bool { return !HasWriter(f.path) })
	}
	return nil
}

// ScanClosed is [Scan] for a source in which no file has a known writer; see [HasWriter]. It waits up to a minute for
// that, and passes what it waits for to waiting. Then it fails with a [*BeingWrittenError]. opts.Warn must be set.
func ScanClosed(ctx context.Context, path string, opts Options, waiting func(string)) (*Source, error) {
	var deadline time.Time
	for {
		var warnings []string
		quiet := opts
		quiet.Warn = func(line string) { warnings = append(warnings, line) }
		s, err := Scan(ctx, path, quiet)
		if err != nil || len(s.writers.files) == 0 {
			for _, line := range warnings {
				opts.Warn(line)
			}
			return s, err
		}
		if deadline.IsZero() {
			deadline = time.Now().Add(writersPatience)
		}
		_ = s.Close() // on Windows, its guards would be in the writers' way
		if err := awaitWriters(ctx, s.writers.files, deadline, waiting); err != nil {
			return nil, err
		}
	}
}
