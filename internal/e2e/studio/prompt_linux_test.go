package studio

import (
	"bufio"
	"fmt"
	"io"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	ct "baton/internal/lab/kit/clustertest"
)

// atTerminal runs bob's command on a terminal, and types an answer at each prompt.
func (s scene) atTerminal(args []string, answers ...string) (code int, screen string) {
	t := s.t
	keyboard := ct.Must(os.OpenFile("/dev/ptmx", os.O_RDWR|syscall.O_NOCTTY, 0))(t)
	defer keyboard.Close()
	ct.Check(t, unix.IoctlSetPointerInt(int(keyboard.Fd()), unix.TIOCSPTLCK, 0))
	number := ct.Must(unix.IoctlGetInt(int(keyboard.Fd()), unix.TIOCGPTN))(t)
	terminal := ct.Must(os.OpenFile(fmt.Sprint("/dev/pts/", number), os.O_RDWR|syscall.O_NOCTTY, 0))(t)
	cmd := exec.CommandContext(t.Context(), s.Binary, args...)
	cmd.Env, cmd.Stdin, cmd.Stdout, cmd.Stderr = []string{"BATON_HOME=" + s.bob.Home, "TERM=dumb"}, terminal, terminal, terminal
	ct.Check(t, cmd.Start())
	terminal.Close()
	shown := bufio.NewReader(keyboard)
	for _, answer := range answers {
		screen += ct.Must(shown.ReadString(':'))(t)
		ct.Must(keyboard.WriteString(answer))(t)
	}
	rest, _ := io.ReadAll(shown) // it ends with an error when the command does
	_ = cmd.Wait()
	return cmd.ProcessState.ExitCode(), screen + string(rest)
}

func TestAPassphraseIsAskedForOnATerminal(t *testing.T) {
	s := newScene(t)
	for _, step := range []struct {
		args, answers []string
		code          int
	}{
		{line("key", "protect"), line("open sesame\r", "open sesamy\r"), 2},
		{line("key", "protect"), line("open sesame\r", "open sesame\r"), 0},
		{line("inbox"), line("open ses\x03"), 130},
		{line("inbox"), line("open sesame\r"), 0},
	} {
		if code, screen := s.atTerminal(step.args, step.answers...); code != step.code || strings.Contains(screen, "open ses") {
			t.Fatalf("baton %s: want exit code %d and no echo, got %d:\n%s", step.args, step.code, code, screen)
		}
	}
}
