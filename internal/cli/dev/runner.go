package dev

import "context"

// A Runner takes the place of loopback ports and processes. Tests have one that runs a cluster in fake time.
type Runner interface {
	NewAddr() string
	Start(dir, addr string, command []string) error
}

type runnerKey struct{}

// WithRunner returns a context under which [Up] and [Add] leave their nodes to runner.
func WithRunner(ctx context.Context, runner Runner) context.Context {
	return context.WithValue(ctx, runnerKey{}, runner)
}

func runnerOf(ctx context.Context) Runner {
	runner, _ := ctx.Value(runnerKey{}).(Runner)
	return runner
}
