package program

import (
	"strings"
	"testing"

	"github.com/spf13/cobra"
)

func TestAMistypedCommandIsBlamedBeforeItsFlags(t *testing.T) {
	for line, want := range map[string]string{
		"receve 3fa8 --out in":  "did you mean `baton receive`?",
		"relay stauts --full":   "did you mean `baton relay status`?",
		"receive 3fa8 --uot in": "unknown flag: --uot",
		"--uot":                 "unknown flag: --uot",
	} {
		run := func(*cobra.Command, []string) error { return nil }
		root, relay := &cobra.Command{Use: "baton"}, &cobra.Command{Use: "relay"}
		relay.AddCommand(&cobra.Command{Use: "status", RunE: run})
		root.AddCommand(relay, &cobra.Command{Use: "receive", RunE: run})
		var said strings.Builder
		root.SetErr(&said)
		root.SetArgs(strings.Fields(line))
		if code := Embed(t.Context(), root); code != 2 || !strings.Contains(said.String(), want) {
			t.Errorf("`baton %s` exits with %d, and says %q", line, code, said.String())
		}
	}
}
