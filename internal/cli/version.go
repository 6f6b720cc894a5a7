package cli

import (
	"fmt"
	"runtime"

	"github.com/spf13/cobra"

	"baton"
	"baton/internal/cli/output"
)

type build struct {
	Version  string `json:"version"`
	Go       string `json:"go"`
	Platform string `json:"platform"`
}

func version() build {
	return build{baton.Version(), runtime.Version(), runtime.GOOS + "/" + runtime.GOARCH}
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
