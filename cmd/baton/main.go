// On Windows, this makes a junction or a mounted folder a symbolic link. By default Go takes it for
// a special file, and can't resolve a path that leads through it.
//go:debug winsymlink=0

// Baton hands huge files to volunteer relays, so that recipients can fetch
// them after the sender has gone offline. It also runs the network's nodes.
package main

import (
	"os"

	"baton/internal/cli"
	"baton/internal/cli/program"
)

func main() {
	if program.DoubleClicked() {
		os.Exit(program.RunInOwnWindow(cli.Root(), "ui", "--open"))
	}
	os.Exit(program.Run(cli.Root()))
}
