// Package program runs a tree of commands as a process. It owns signals, the
// form of error messages, and exit codes.
package program

import (
	"context"
	"errors"
	"os"
	"os/signal"
	"slices"
	"strings"
	"syscall"

	"github.com/spf13/cobra"

	"baton/internal/cli/output"
	"baton/internal/core/fault"
	"baton/internal/core/identity"
	"baton/internal/core/network"
)

// Interrupted is the exit code of a command that a signal cut short.
const Interrupted = 130

// unread is the exit code of a command whose result had no reader, as if it had died of SIGPIPE.
const unread = 141

// ErrInterrupted stands for a Ctrl-C that was read as a key, and raised no signal.
var ErrInterrupted = errors.New("interrupted")

// Run runs the command that the process's arguments name, and returns the exit
// code. SIGINT or SIGTERM ends the command's context: it should clean up and
// return, with nil if that is its normal way to stop. A second signal kills it.
func Run(root *cobra.Command) int {
	if code, supervised := superviseAsInit(); supervised {
		return code
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	context.AfterFunc(ctx, stop)
	// Work goes on when nobody reads its output any more. Unlike an ignored signal, this is not inherited by hooks.
	signal.Notify(make(chan os.Signal, 1), syscall.SIGPIPE)
	return execute(ctx, root)
}

type embeddedKey struct{}

// Embed is like [Run], for one of many commands that share a process, as in a test in fake time.
// The end of ctx stands for a signal.
func Embed(ctx context.Context, root *cobra.Command) int {
	return execute(context.WithValue(ctx, embeddedKey{}, true), root)
}

// OwnsProcess reports whether cmd may tune the process's memory and threads.
func OwnsProcess(cmd *cobra.Command) bool { return cmd.Context().Value(embeddedKey{}) == nil }

func execute(ctx context.Context, root *cobra.Command) int {
	output.AddFlag(root)
	defer output.Flush(root)
	root.SilenceErrors, root.SilenceUsage = true, true
	root.InitDefaultCompletionCmd()
	var started bool
	prepare(root, &started)
	root.SetFlagErrorFunc(blameCommandFirst)

	cmd, err := root.ExecuteContextC(ctx)
	printer := output.For(cmd)
	switch {
	case err == nil:
		return 0
	case ctx.Err() != nil || errors.Is(err, ErrInterrupted):
		printer.Failure(root.Name(), "interrupted", "", Interrupted)
		return Interrupted
	case output.Unread(err):
		return unread
	case !started:
		err = usageError(cmd, err)
	}
	printer.Failure(root.Name(), network.Redact(strings.TrimSpace(err.Error())), network.Redact(fault.Hint(err)), int(fault.ClassOf(err)))
	return int(fault.ClassOf(err))
}

// prepare makes every command set started when it begins to run, since any failure before that is a usage error. A
// group of commands refuses to run by itself.
func prepare(cmd *cobra.Command, started *bool) {
	if run := cmd.RunE; run != nil {
		cmd.RunE = func(cmd *cobra.Command, args []string) error {
			*started = true
			if err := resolvePaths(cmd, args); err != nil {
				return err
			}
			args, err := expandPaths(cmd, args)
			if err != nil {
				return err
			}
			return run(cmd, args)
		}
	} else if cmd.Run == nil {
		cmd.Args, cmd.RunE, cmd.SuggestionsMinimumDistance = cobra.ArbitraryArgs, refuseGroup, 2
	}
	for _, child := range cmd.Commands() {
		prepare(child, started)
	}
}

// blameCommandFirst names a mistyped command in place of its flags, which its group can't know.
func blameCommandFirst(cmd *cobra.Command, flagErr error) error {
	if words := cmd.Flags().Args(); cmd.HasSubCommands() && cmd.SuggestionsMinimumDistance > 0 && len(words) > 0 {
		return refuseGroup(cmd, words)
	}
	return flagErr
}

func refuseGroup(cmd *cobra.Command, args []string) error {
	if len(args) == 0 {
		cmd.PrintErrln(cmd.UsageString())
		return fault.Usage.Errorf("a command is needed")
	}
	err := fault.Usage.Errorf("unknown command %.40q", args[0])
	if similar := cmd.SuggestionsFor(args[0]); len(similar) > 0 {
		return fault.WithHint(err, "did you mean `"+cmd.CommandPath()+" "+similar[0]+"`?")
	}
	return err
}

func usageError(cmd *cobra.Command, err error) error {
	hint := fault.Hint(err)
	if hint == "" {
		hint = "usage: " + cmd.UseLine() + "; see `" + cmd.CommandPath() + " --help`"
	}
	if slices.ContainsFunc(os.Args, isSecret) && repeats(err.Error(), os.Args) {
		err = fault.Usage.Errorf("the arguments are wrong, and are not repeated because one is a secret")
	}
	return fault.WithHint(fault.Usage.Wrap(err), hint)
}

func isSecret(arg string) bool { return identity.IsSecret(arg) || network.IsToken(arg) }

// repeats reports whether a message contains a recognizable part of any argument. A secret that was pasted with a
// space in it becomes several arguments, of which only the first looks like a secret.
func repeats(message string, args []string) bool {
	const telling = 10
	for end := telling; end <= len(message); end++ {
		if slices.ContainsFunc(args, func(arg string) bool { return strings.Contains(arg, message[end-telling:end]) }) {
			return true
		}
	}
	return false
}
