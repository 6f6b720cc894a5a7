package load

import (
	"context"
	"encoding/csv"
	"fmt"
	"os"
	"slices"

	"baton/internal/lab/rig/history"
)

// view has d's sender look how its recipients stand, in a status and in a CSV.
func (r *Run) view(ctx context.Context, d *delivery, way string) {
	r.ask(ctx, d, d.job.from, history.Status, way)
	if way == history.ByPackage { // whose report is the command's
		way = history.ByCommand
	}
	r.ask(ctx, d, d.job.from, history.Report, way)
}

func (r *Run) saveTable(file, text string) { r.fail(os.WriteFile(file, []byte(text), 0o644)) }

// readTable reads a report's CSV as a producer would who sorts it by the recipients' states.
func (r *Run) readTable(file string, report *history.Command) {
	if report.Code != 0 {
		return
	}
	text, err := os.Open(file)
	if err != nil {
		r.fail(err)
		return
	}
	defer text.Close()
	rows, err := csv.NewReader(text).ReadAll()
	if err != nil || len(rows) == 0 {
		r.fail(fmt.Errorf("%s has no table: %w", file, err))
		return
	}
	for _, row := range rows[1:] {
		cell := func(column string) string {
			if i := slices.Index(rows[0], column); i >= 0 {
				return row[i]
			}
			return ""
		}
		report.Table = append(report.Table, history.Recipient{ID: cell("recipient_id"), Name: cell("recipient_name"), State: cell("recipient_state")})
	}
}
