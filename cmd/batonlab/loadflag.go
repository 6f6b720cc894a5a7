package main

import (
	"errors"
	"fmt"
	"strconv"

	"github.com/spf13/cobra"
)

// A loadFlag is the multiple of a workload's load that the model or the real processes play.
type loadFlag float64

func (l *loadFlag) addTo(cmd *cobra.Command) {
	cmd.Flags().Var(l, "load", "multiply the load, by dividing the relays' links")
}

func (l *loadFlag) Set(text string) error {
	load, err := strconv.ParseFloat(text, 64)
	if err != nil || !(load >= 0.01 && load <= 100) {
		return errors.New("it must be from 0.01 to 100")
	}
	*l = loadFlag(load)
	return nil
}

func (l *loadFlag) String() string { return fmt.Sprint(float64(*l)) }
func (*loadFlag) Type() string     { return "float" }
