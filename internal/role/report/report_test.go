package report

import (
	"encoding/csv"
	"slices"
	"strings"
	"testing"
	"time"

	"baton/internal/core/record"
	"baton/internal/lab/kit/recordtest"
	"baton/internal/role/account"
)

func sample(text string) Report {
	at := time.Date(2027, 1, 2, 3, 4, 5, 0, time.UTC)
	return Report{Network: recordtest.NewWorld(5).Net, Title: text, Made: at, Status: account.Status{
		FromName: text, FromMember: text, State: record.InCustody, Standing: record.InCustody, Recipients: []account.Recipient{
			{Name: text, Member: text, State: record.Complete, Standing: record.Complete, Time: at},
			{Name: text, Team: []account.Recipient{{Member: text}}, State: record.Receiving, Standing: record.Receiving, Percent: 35, Collected: true, Time: at},
			{Name: text, Link: true, State: record.Revoked, Standing: record.Revoked},
		},
	}}
}

func TestThePageSaysWhoSignedAndKeepsTextAsText(t *testing.T) {
	page, err := sample("<script>\u202e").HTML()
	if err != nil || !Wrote(page) || strings.Contains(string(page), "<script") {
		t.Fatalf("%v\n%s", err, page)
	}
	for _, phrase := range []string{"1 of 2 recipients", `&lt;script&gt;\u202e`, "2027-01-02 03:04:05 UTC", "35% received; has collected the key", "Revoked", "the link was not used", "on record by", "by the signer's clock"} {
		if !strings.Contains(string(page), phrase) {
			t.Errorf("the page lacks %q", phrase)
		}
	}
}

// FuzzNoCellIsAFormula reads the table with either separator that spreadsheets use.
func FuzzNoCellIsAFormula(f *testing.F) {
	for _, text := range []string{"Zoë", "=1+1", " +1", "\t-1", "@SUM(A1)", "a;=1", `a;"=1`, "a\r\n=1", "＝1", `"=1`, "a,=1", ";;-"} {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		table, err := sample(text).CSV()
		rows, readErr := csv.NewReader(strings.NewReader(string(table))).ReadAll()
		if err != nil || readErr != nil || len(rows) != 4 || !Wrote(table) {
			t.Fatalf("%v, %v\n%s", err, readErr, table)
		}
		if signed := slices.Index(rows[0], "signed_utc"); rows[1][signed] != "2027-01-02T03:04:05Z" || rows[2][signed] != "" {
			t.Errorf("only a receipt has a time of signing:\n%s", table)
		}
		for _, cell := range append(rows[1], strings.FieldsFunc(string(table), func(r rune) bool { return r == ';' || r == '\n' })...) {
			if strings.IndexAny(strings.TrimLeft(cell, " \t\r\""), "=+-@＝") == 0 {
				t.Errorf("the cell %q is a formula", cell)
			}
		}
	})
}

func TestOnlyOneOfTwoCorrectionsWithOneNumberIsThisOne(t *testing.T) {
	r := sample("Reel")
	r.Version, r.Versions = 2, []account.Edition{{Version: 2}, {Version: 2}}
	r.Versions[1].Delivery[0] = 1
	if page, err := r.HTML(); err != nil || strings.Count(string(page), ", this one") != 1 {
		t.Errorf("%v\n%s", err, page)
	}
}

func TestATableThatAUserHasAddedToIsNoLongerAReport(t *testing.T) {
	data, err := sample("Reel").CSV()
	table := string(data)
	if err != nil || !Wrote([]byte(tableStart+"\r\n")) {
		t.Fatal("the first release's table is not known:", err)
	}
	header, _, _ := strings.Cut(table, "\r\n")
	for name, edited := range map[string]string{
		"a column":         strings.ReplaceAll(table, "\r\n", ",notes\r\n"),
		"a cell":           strings.TrimSpace(table) + ",call them\r\n",
		"another delivery": table + "other" + strings.Repeat(",", strings.Count(header, ",")) + "\r\n",
	} {
		if Wrote([]byte(edited)) {
			t.Errorf("a table with %s would be overwritten", name)
		}
	}
}
