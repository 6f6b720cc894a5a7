package report

import (
	"bytes"
	"cmp"
	"io"
	"os"
	"path/filepath"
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
		start, _ := io.ReadAll(io.LimitReader(file, 1<<10))
		return Wrote(start)
	})
}

// Wrote reports whether a file that begins with start is a report's page or table.
func Wrote(start []byte) bool {
	return bytes.HasPrefix(start, []byte(pageStart)) || bytes.HasPrefix(start, []byte(tableStart))
}
