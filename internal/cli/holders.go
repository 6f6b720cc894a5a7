package cli

import (
	"context"
	"strings"

	"github.com/spf13/cobra"

	"baton"
	"baton/internal/core/fault"
	"baton/internal/core/printable"
	"baton/internal/system/textfile"
)

const regionsFlag, volunteersFlag = "regions", "volunteers"

// holderFlags say where a delivery may be held.
type holderFlags struct {
	regions []string
	file    string
}

func (h *holderFlags) addFlags(cmd *cobra.Command, how string) {
	cmd.Flags().StringSliceVar(&h.regions, regionsFlag, nil, how+" relays in these `REGIONS`")
	cmd.Flags().StringVar(&h.file, volunteersFlag, "", how+" relays of the volunteers in this `FILE`, one to a line")
}

// read returns the allowed holders. It refuses a flag that names nothing, which would otherwise allow every relay.
func (h holderFlags) read(cmd *cobra.Command) (f baton.Holders, err error) {
	const maxFileBytes = 1 << 20
	for _, region := range h.regions {
		f.Regions = append(f.Regions, strings.TrimSpace(region))
	}
	if cmd.Flags().Changed(volunteersFlag) {
		text, err := textfile.Read(h.file, maxFileBytes)
		if err != nil {
			return f, err
		}
		for line := range strings.Lines(text) {
			if name := strings.TrimSpace(line); name != "" {
				f.Volunteers = append(f.Volunteers, name)
			}
		}
	}
	if cmd.Flags().Changed(regionsFlag) && len(f.Regions) == 0 || cmd.Flags().Changed(volunteersFlag) && len(f.Volunteers) == 0 {
		return f, fault.Usage.Errorf("--regions or --volunteers names none")
	}
	return f, f.Check()
}

func widenCommand() *cobra.Command {
	var more holderFlags
	var cmd *cobra.Command
	cmd = editCommand("widen DELIVERY... [--regions A,B] [--volunteers FILE]", "Let more relays hold a restricted delivery", func(ctx context.Context, client *baton.Client, delivery string) (edited, error) {
		holders, err := more.read(cmd)
		if err != nil {
			return edited{}, err
		}
		return withoutLinks(client.WidenTogether(ctx, delivery, cmd.Flags().Args()[1:], holders))
	})
	cmd.Args, cmd.Long = cobra.MinimumNArgs(1), cmd.Short+".\nLive versions that share data must be named together."
	more.addFlags(cmd, "also allow")
	cmd.MarkFlagsOneRequired(regionsFlag, volunteersFlag)
	return cmd
}

func holdersLine(s baton.Status) string {
	switch {
	case s.Holders.IsZero():
		return ""
	case s.InDanger():
		return printable.Text(s.Holders.String()) + " only, even if it is then lost; its sender can allow more with `baton widen`"
	}
	return printable.Text(s.Holders.String()) + " only"
}
