package report

import (
	"encoding/csv"
	"regexp"
	"strconv"
	"strings"
	"time"

	"baton/internal/core/printable"
	"baton/internal/core/record"
	"baton/internal/role/account"
)

// tableStart has a byte order mark, without which Excel misreads UTF-8.
const tableStart = "\ufeffdelivery,title,root,bytes,sender_id,sender_name,handed_off_utc,delivery_state," +
	"recipient_id,recipient_name,recipient_state,percent,key_collected,signed_utc"

// laterColumns are those that a table of the first version lacks.
const laterColumns = ",sender_member,recipient_member,recipient_kind\r\n"

// CSV returns a row for each recipient. No cell can act as a formula.
func (r Report) CSV() ([]byte, error) {
	rows := make([][]string, len(r.Recipients))
	for i, to := range r.Recipients {
		var signed time.Time
		if to.State == record.Complete {
			signed = to.Time
		}
		rows[i] = []string{
			r.Delivery.String(), cell(r.Title), r.Root, strconv.FormatInt(r.Bytes, 10),
			r.From.String(), cell(r.FromName), stamp(r.HandedOff), string(r.State),
			to.ID.String(), cell(to.Name), string(to.State), strconv.Itoa(to.Percent), strconv.FormatBool(to.Collected), stamp(signed),
			cell(r.FromMember), cell(to.Member), kind(to),
		}
	}
	var out strings.Builder
	table := csv.NewWriter(&out)
	table.UseCRLF = true
	err := table.WriteAll(rows)
	return []byte(tableStart + laterColumns + out.String()), err
}

func kind(r account.Recipient) string {
	switch {
	case r.Link:
		return "link"
	case r.Team != nil:
		return "team"
	}
	return "person"
}

// formula finds where a spreadsheet would see a formula begin. In many
// countries it also starts a new cell after a semicolon.
var formula = regexp.MustCompile(`(^|;)([\pZ"]*[-=+@＝＋－＠])`)

func cell(text string) string { return formula.ReplaceAllString(printable.Text(text), "$1'$2") }

func stamp(at time.Time) string {
	if at.IsZero() {
		return ""
	}
	return at.UTC().Format(time.RFC3339)
}
