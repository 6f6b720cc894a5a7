package main

import (
	"context"
	"encoding/json"
	"fmt"
	"log/slog"
	"os"
	"time"

	"github.com/spf13/cobra"

	"baton"
	"baton/internal/cli/output"
	"baton/internal/lab/rig/history"
	"baton/internal/lab/rig/load"
	"baton/internal/system/disk"
)

// queryTimeout is that of baton's own queries.
const queryTimeout = 11 * time.Second

func init() {
	root.AddCommand(&cobra.Command{
		Use: "call JSON", Short: "Make one call of the Go package, as a user's own program would", Args: cobra.ExactArgs(1), Hidden: true,
		RunE: func(cmd *cobra.Command, args []string) error {
			var call load.PackageCall
			if err := json.Unmarshal([]byte(args[0]), &call); err != nil {
				return err
			}
			client, err := baton.Open("")
			if err != nil {
				return err
			}
			defer client.Close()
			return makeCall(cmd, client, call)
		},
	})
}

func makeCall(cmd *cobra.Command, client *baton.Client, call load.PackageCall) error {
	printer := output.For(cmd)
	begun, _ := os.ReadFile(call.Memory) // a first run has none
	call.Send.Resume = string(begun)
	slog.SetLogLoggerLevel(slog.LevelDebug)
	call.Send.Log = slog.Default()
	var last baton.Progress
	observer := baton.Observer{Warning: func(message string) { printer.Notef("warning: %s", message) }, Progress: func(now baton.Progress) {
		if now.Phase != last.Phase || now.Waiting != last.Waiting {
			printer.Notef("%s (%s)", now.Phase, now.Waiting)
		}
		if call.Memory != "" && now.Delivery != "" && now.Delivery != last.Delivery {
			if err := disk.WriteFile(call.Memory, []byte(now.Delivery), 0o600); err != nil {
				printer.Notef("warning: %v", err)
			}
		}
		last = now
	}}
	if call.Verb != history.Send && call.Verb != history.Receive {
		observer.Timeout = queryTimeout
	}
	ctx, stop := baton.Observe(cmd.Context(), observer)
	defer stop()
	switch call.Verb {
	case history.Send:
		return printing[baton.Handoff](printer)(client.Send(ctx, call.Send))
	case history.Receive:
		return printing[baton.Receipt](printer)(client.Receive(ctx, call.Delivery, call.Receive))
	case history.Custody:
		return printing[baton.Custody](printer)(client.Custody(ctx, call.Delivery))
	case history.Status:
		return printing[baton.Status](printer)(judgedStatus(ctx, client, call.Delivery))
	}
	return fmt.Errorf("%q is no call", call.Verb)
}

func judgedStatus(ctx context.Context, client *baton.Client, delivery string) (baton.Status, error) {
	status, err := client.Status(ctx, delivery)
	if err != nil {
		return status, err
	}
	return client.Judge(ctx, status)[0], nil
}

func printing[T any](printer output.Printer) func(T, error) error {
	return func(result T, err error) error {
		if err != nil {
			return err
		}
		return printer.Result("result", result, "")
	}
}
