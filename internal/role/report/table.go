package report

import (
	"cmp"
	"encoding/csv"
	"regexp"
	"strconv"
	"strings"
	"time"

	"baton/internal/core/printable"
	"baton/internal/core/record"
	"baton/internal/role/account"
)

// Without a byteOrderMark, Excel misreads UTF-8.
const byteOrderMark = "\ufeff"

const tableStart = byteOrderMark + "delivery,title,root,bytes,sender_id,sender_name,handed_off_utc,delivery_state," +
	"recipient_id,recipient_name,recipient_state,percent,key_collected,signed_utc"

// laterColumns are those that a table of the first version lacks.
const laterColumns = ",sender_member,recipient_member,recipient_kind,version,replaced_by,recipient_has_version,added_by_deputy,revoked_by_deputy,in_browser,browser_page\r\n"

// CSV returns a row for each recipient. After a team's come those of its other members
// who may have the files, or are revoked from it. No cell can act as a formula.
func (r Report) CSV() ([]byte, error) {
	var rows [][]string
	for _, house := range r.Recipients {
		rows = append(rows, r.row(house, kind(house)))
		for _, member := range house.Singled() {
			if member.ID != house.ID {
				member.Name = house.Name
				rows = append(rows, r.row(member, "team_member"))
			}
		}
	}
	return writeTable(tableStart+laterColumns, rows)
}

// Table returns rows of any text as a file like that of [Report.CSV].
func Table(rows [][]string) ([]byte, error) {
	cells := make([][]string, len(rows))
	for i, row := range rows {
		for _, text := range row {
			cells[i] = append(cells[i], cell(text))
		}
	}
	return writeTable(byteOrderMark, cells)
}

func writeTable(start string, rows [][]string) ([]byte, error) {
	var out strings.Builder
	table := csv.NewWriter(&out)
	table.UseCRLF = true
	err := table.WriteAll(rows)
	return []byte(start + out.String()), err
}

func (r Report) row(to account.Recipient, kind string) []string {
	var signed time.Time
	if to.Standing == record.Complete {
		signed = to.Time
	}
	var replacedBy string
	if r.Replaced() {
		replacedBy = r.ReplacedBy.String()
	}
	return []string{
		r.Delivery.String(), cell(r.Title), r.Root, strconv.FormatInt(r.Bytes, 10),
		r.From.String(), cell(r.FromName), formatTime(r.HandedOff), string(r.Standing),
		to.ID.String(), cell(to.Name), string(to.Standing), strconv.Itoa(to.Percent), strconv.FormatBool(to.Collected), formatTime(signed),
		cell(r.FromMember), cell(to.Member), kind, number(r.Version), replacedBy, number(to.HasVersion), deputyCell(to.AddedBy), deputyCell(to.RevokedBy),
		strconv.FormatBool(to.Browser), cell(to.Page),
	}
}

// number leaves the cell of a version empty where there is none.
func number(version int) string {
	if version == 0 {
		return ""
	}
	return strconv.Itoa(version)
}

// deputyCell is a deputy's name in the network, or else her id. It is empty for the sender.
func deputyCell(editor account.Party) string {
	if !isDeputy(editor) {
		return ""
	}
	return cell(cmp.Or(editor.Member, editor.ID.String()))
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

func formatTime(at time.Time) string {
	if at.IsZero() {
		return ""
	}
	return at.UTC().Format(time.RFC3339)
}
