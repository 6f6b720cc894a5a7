package quorum

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/dustin/go-humanize"

	"baton/internal/core/fault"
	"baton/internal/core/wire"
)

// withTurn adds an offer's place in line to err. It takes the median of the nodes that report one.
func withTurn(err error, refusals []*wire.Refusal) error {
	var turns []fault.Turn
	for _, refusal := range refusals {
		if refusal.Turn.Place > 0 {
			turns = append(turns, refusal.Turn)
		}
	}
	if len(turns) == 0 {
		return err
	}
	slices.SortFunc(turns, func(a, b fault.Turn) int { return cmp.Or(cmp.Compare(a.Place, b.Place), cmp.Compare(a.Wait, b.Wait)) })
	turn, left := turns[(len(turns)-1)/2], "which has not moved enough to tell how long that takes"
	if turn.Wait = max(turn.Wait, 0); turn.Wait > 0 {
		var start time.Time
		left = "with about " + humanize.RelTime(start, start.Add(max(turn.Wait, time.Minute)), "to go", "")
	}
	return fault.WithTurn(fmt.Errorf("%w; you are number %d in line, %s", err, turn.Place, left), turn)
}
