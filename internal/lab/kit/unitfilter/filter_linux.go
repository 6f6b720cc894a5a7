package unitfilter

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"

	seccomp "github.com/elastic/go-seccomp-bpf"
	"github.com/elastic/go-seccomp-bpf/arch"
)

// verb, as a test program's first argument, has it run another program under a filter.
const verb = "run-under-unit-filter"

// Only an init runs on the main thread, which alone has the signal for the parent's death.
func init() {
	if len(os.Args) > 3 && os.Args[1] == verb {
		fmt.Fprintln(os.Stderr, "run under the units' filter:", execute(os.Args[2], os.Args[3:]))
		os.Exit(1)
	}
}

// Prefix returns a command that runs its arguments with only the system calls that both
// units allow. It keeps a file in dir, and needs systemd-analyze for systemd's sets of calls.
func Prefix(dir string) ([]string, error) {
	module, err := output("go", "list", "-m", "-f", "{{.Dir}}")
	if err != nil {
		return nil, err
	}
	var allowed [2][]string
	for i, unit := range []string{"baton-relay.service", "baton-record.service"} {
		if allowed[i], err = allowedBy(filepath.Join(module, "packaging", unit)); err != nil {
			return nil, err
		}
	}
	both := slices.DeleteFunc(allowed[0], func(call string) bool { return !slices.Contains(allowed[1], call) })
	self, err := os.Executable()
	if err != nil {
		return nil, err
	}
	list := filepath.Join(dir, "system-calls")
	return []string{self, verb, list}, os.WriteFile(list, []byte(strings.Join(both, "\n")), 0o600)
}

var (
	setting = regexp.MustCompile(`(?m)^SystemCallFilter=(.*)$`)
	member  = regexp.MustCompile(`(?m)^ +([@\w-]+)$`)
)

func allowedBy(unit string) (calls []string, _ error) {
	text, err := os.ReadFile(unit)
	if err != nil {
		return nil, err
	}
	var names []string
	for _, line := range setting.FindAllStringSubmatch(string(text), -1) {
		names = append(names, strings.Fields(line[1])...)
	}
	for ; len(names) > 0; names = names[1:] {
		if !strings.HasPrefix(names[0], "@") {
			calls = append(calls, names[0])
			continue
		}
		set, err := output("systemd-analyze", "syscall-filter", "--no-pager", names[0])
		if err != nil {
			return nil, err
		}
		for _, line := range member.FindAllStringSubmatch(set, -1) {
			names = append(names, line[1])
		}
	}
	slices.Sort(calls)
	return slices.Compact(calls), nil
}

func output(line ...string) (string, error) {
	out, err := exec.CommandContext(context.Background(), line[0], line[1:]...).Output()
	if err != nil {
		return "", fmt.Errorf("%s: %w", line[0], err)
	}
	return strings.TrimSpace(string(out)), nil
}

// execute returns only if it fails.
func execute(list string, line []string) error {
	text, err := os.ReadFile(list)
	if err != nil {
		return err
	}
	machine, err := arch.GetInfo("")
	if err != nil {
		return err
	}
	calls := slices.DeleteFunc(strings.Fields(string(text)), func(call string) bool {
		_, exists := machine.SyscallNames[call]
		return !exists
	})
	err = seccomp.LoadFilter(seccomp.Filter{NoNewPrivs: true, Policy: seccomp.Policy{
		DefaultAction: seccomp.ActionKillProcess,
		Syscalls:      []seccomp.SyscallGroup{{Action: seccomp.ActionAllow, Names: calls}},
	}})
	if err != nil {
		return err
	}
	return syscall.Exec(line[0], line, os.Environ())
}
