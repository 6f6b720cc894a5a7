// Batonlab measures and tests baton networks that it starts itself:
// benchmarks, load, faults, lying nodes and the simulator.
package main

import (
	"os"

	"github.com/spf13/cobra"

	"baton/internal/cli/program"
)

// root gets its commands from the other files, one each.
var root = &cobra.Command{Use: "batonlab", Short: "Benchmarks, fault runs and the simulator for baton"}

func main() { os.Exit(program.Run(root)) }
