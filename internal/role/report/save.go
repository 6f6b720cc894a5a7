package report

import (
	"bytes"
	"cmp"
	"encoding/csv"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"baton/internal/core/fault"
	"baton/internal/system/disk"
)

// Save writes the page to pagePath and the table beside it, and returns the table's path.
// Without overwrite it replaces only an earlier report, and writes neither file if either name is taken.
func (r Report) Save(pagePath string, overwrite bool) (tablePath string, _ error) {
	stem := pagePath
	switch extension := filepath.Ext(pagePath); strings.ToLower(extension) {
	case ".html", ".htm":
		stem = strings.TrimSuffix(pagePath, extension)
	case ".csv", ".pdf":
		return "", fault.WithHint(fault.Usage.Errorf("--out names the HTML page, and can't end in %s", extension), "the CSV file goes beside it, and a browser prints the page as PDF")
	}
	tablePath = stem + ".csv"
	page, pageErr := r.HTML()
	table, tableErr := r.CSV()
	if err := cmp.Or(pageErr, tableErr, checkPlace(pagePath, overwrite), checkPlace(tablePath, overwrite)); err != nil {
		return "", err
	}
	if err := disk.WriteFile(pagePath, page, 0o644); err != nil {
		return "", fault.Local.Wrap(err)
	}
	return tablePath, fault.Local.Wrap(disk.WriteFile(tablePath, table, 0o644))
}

// checkPlace allows a free name, an empty file or an earlier report.
func checkPlace(path string, overwrite bool) error {
	return disk.CheckPlace(path, "report", overwrite, func() bool {
		file, err := os.Open(path)
		if err != nil {
			return false
		}
		defer file.Close()
		start, _ := io.ReadAll(io.LimitReader(file, maxTableBytes))
		return Wrote(start)
	})
}

// maxTableBytes is more than the table of a delivery with the most recipients.
const maxTableBytes = 16 << 20

// Wrote reports whether a file that begins with start is a report's page, or is a report's table to which nobody has
// added a column, a cell or another delivery's rows.
func Wrote(start []byte) bool {
	if !bytes.HasPrefix(start, []byte(tableStart)) {
		return IsPage(start)
	}
	rows, err := csv.NewReader(bytes.NewReader(start)).ReadAll() // each must be as long as the first
	if err != nil {
		return false
	}
	columns := strings.Split(strings.TrimSpace(tableStart+laterColumns), ",")
	isOwnHeader := !slices.ContainsFunc(rows[0], func(column string) bool { return !slices.Contains(columns, column) }) // earlier releases had fewer
	return isOwnHeader && !slices.ContainsFunc(rows[1:], func(row []string) bool { return row[0] != rows[1][0] })
}
