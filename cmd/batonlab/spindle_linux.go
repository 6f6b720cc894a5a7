package main

import (
	"time"

	"github.com/spf13/cobra"

	"baton/internal/core/fault"
	"baton/internal/lab/kit/spindle"
)

func init() {
	var model spindle.Model
	var log bool
	cmd := &cobra.Command{
		Use:   "spindle IMAGE FOLDER",
		Short: "Serve a disk image with the timing of a spinning disk",
		Long: "Serve IMAGE as FOLDER/disk, with counters in FOLDER/stats. It needs root. Keep the image on tmpfs, or the\n" +
			"real disk adds its own time. For a small USB disk, try --rate 130 --rpm 5400 --depth 1 --cache 8 --flush 25ms.",
		Example: `  truncate -s 32G image && mkfs.ext4 -q image && mkdir fuse mnt
  batonlab spindle image fuse &
  mount "$(losetup --find --show --direct-io=on fuse/disk)" mnt`,
		Args: cobra.ExactArgs(2),
		RunE: func(cmd *cobra.Command, args []string) error {
			if model.MBPerSecond <= 0 || model.RPM <= 0 || model.Depth < 1 || model.CacheMiB < 0 {
				return fault.Usage.Errorf("--rate, --rpm and --depth must be above 0, and --cache can't be negative")
			}
			if log {
				model.Log = cmd.OutOrStdout()
			}
			return model.Serve(cmd.Context(), args[0], args[1])
		},
	}
	flags := cmd.Flags()
	flags.Float64Var(&model.MBPerSecond, "rate", 180, "`MB/s` of reads or writes in order")
	flags.Float64Var(&model.RPM, "rpm", 7200, "turns a minute")
	flags.DurationVar(&model.Stroke, "stroke", 15*time.Millisecond, "the longest seek")
	flags.DurationVar(&model.Flush, "flush", 10*time.Millisecond, "what a flush takes once the cache is empty")
	flags.IntVar(&model.Depth, "depth", 32, "how many waiting reads the disk chooses from; 1 for plain USB")
	flags.Int64Var(&model.CacheMiB, "cache", 32, "`MiB` of writes that the disk holds and reorders")
	flags.BoolVar(&log, "log", false, "print each request: its start, seconds, kind, offset and bytes")
	root.AddCommand(cmd)
}
