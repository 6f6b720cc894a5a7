package cli

import (
	"cmp"
	"fmt"
	"runtime"
	"runtime/debug"

	"github.com/spf13/cobra"

	"baton/internal/cli/output"
)

// release is set by the linker in a release build. Otherwise the version is the
// one that the Go tool derives from the checkout.
var release string

type build struct {
	Version  string `json:"version"`
	Go       string `json:"go"`
	Platform string `json:"platform"`
}

func version() build {
	var derived string
	if info, ok := debug.ReadBuildInfo(); ok {
		derived = info.Main.Version
	}
	return build{cmp.Or(release, derived, "(devel)"), runtime.Version(), runtime.GOOS + "/" + runtime.GOARCH}
}

func versionCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "version",
		Short: "Print baton's version",
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			b := version()
			return output.For(cmd).Result("version", b, fmt.Sprintf("baton %s (%s, %s)", b.Version, b.Go, b.Platform))
		},
	}
}
