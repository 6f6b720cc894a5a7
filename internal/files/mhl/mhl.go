// Package mhl writes hash lists in the ASC Media Hash List format, version 2.0, and checks files against such lists.
package mhl

import (
	"bufio"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"time"
	"unicode/utf8"

	"baton/internal/core/fault"
	"baton/internal/core/listing"
	"baton/internal/files/tree"
	"baton/internal/system/disk"
)

const opening = xml.Header + `<hashlist version="2.0" xmlns="urn:ASC:MHL:v2.0">`

// A List is a hash list that is yet to be made.
type List struct {
	Listing *listing.Listing
	Only    listing.Selection
	Version string // baton's
	Comment string
}

type creator struct {
	XMLName xml.Name `xml:"creatorinfo"`
	Date    string   `xml:"creationdate"`
	Host    string   `xml:"hostname"`
	Tool    tool     `xml:"tool"`
	Comment string   `xml:"comment"`
}

type tool struct {
	Version string `xml:"version,attr"`
	Name    string `xml:",chardata"`
}

type process struct {
	XMLName xml.Name `xml:"processinfo"`
	Process string   `xml:"process"`
	Ignore  []string `xml:"ignore>pattern"`
}

type hash struct {
	XMLName xml.Name `xml:"hash"`
	Path    struct {
		Size     int64  `xml:"size,attr"`
		Modified string `xml:"lastmodificationdate,attr"`
		Text     string `xml:",chardata"`
	} `xml:"path"`
	XXH64 struct {
		Action string `xml:"action,attr"`
		Date   string `xml:"hashdate,attr"`
		Hex    string `xml:",chardata"`
	} `xml:"xxh64"`
}

func (l List) has(i int) bool { return l.Listing.Entries[i].Kind == listing.File && l.Only.Has(i) }

// ignored returns the patterns of the junk that a checker should skip. It leaves out any pattern that matches a name
// in the package.
func (l List) ignored() (patterns []string) {
	sent := map[string]bool{}
	for _, entry := range l.Listing.Entries {
		sent[listing.JunkKind(entry.Name)] = true
	}
	for _, pattern := range listing.Junk {
		if !sent[pattern] {
			patterns = append(patterns, strings.ReplaceAll(pattern, "#", `\#`)) // as in .gitignore, a # starts a comment
		}
	}
	return patterns
}

var globEscapes = strings.NewReplacer(`\`, `\\`, "*", `\*`, "?", `\?`, "[", `\[`, " ", "[ ]")

// symlinks returns a pattern for each symbolic link, which a checker would take for a new file. The ASC's tool matches absolute
// paths, so a pattern begins at the package's name. There are none if that name recurs, since they could then hide a file.
func (l List) symlinks() (patterns []string) {
	for i, entry := range l.Listing.Entries {
		if i > 0 && entry.Kind != listing.File && entry.Name == l.Listing.Name {
			return nil
		} else if entry.Kind != listing.Symlink {
			continue
		}
		if path := l.Listing.Name + "/" + l.path(i); fitsXML(path) {
			patterns = append(patterns, "**/"+globEscapes.Replace(path))
		}
	}
	return patterns
}

// path returns a file's path from the package's folder, or the name of a lone file.
func (l List) path(i int) string {
	if i == 0 {
		return l.Listing.Name
	}
	return l.Listing.Inner(i)
}

// Check names the files whose paths XML can't hold. No list is made with such a
// file left out or renamed.
func (l List) Check() error {
	var problems tree.Problems
	for i := range l.Listing.Entries {
		if l.has(i) && !fitsXML(l.path(i)) {
			problems.Add(l.Listing.Path(i), "its path is not UTF-8, or has a control character")
		}
	}
	return problems.Err("a hash list can't name every file")
}

func fitsXML(text string) bool { return utf8.ValidString(text) && !strings.ContainsFunc(text, isNoXML) }

func isNoXML(r rune) bool {
	return r < ' ' && r != '\t' && r != '\n' && r != '\r' || r == 0xFFFE || r == 0xFFFF
}

// Store writes the list to file, whole or not at all. [List.CheckPlace] must have passed.
func (l List) Store(file string, sums Hashes) error {
	// A million files make a list of 300 MB, so it is not built in memory.
	temp, err := os.OpenFile(disk.TempName(file), os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o644)
	if err != nil {
		return fault.Local.Wrap(err)
	}
	defer os.Remove(temp.Name())
	if err = errors.Join(l.write(temp, sums, time.Now()), disk.Sync(temp), temp.Close()); err == nil {
		err = l.checkFree(file) // another program may have made it meanwhile
	}
	if err == nil {
		err = disk.Rename(temp.Name(), file)
	}
	if err == nil {
		err = disk.SyncDir(filepath.Dir(file))
	}
	return fault.Local.Wrap(err)
}

func date(at time.Time) string { return at.UTC().Format("2006-01-02T15:04:05-07:00") }

func (l List) write(to io.Writer, sums Hashes, now time.Time) error {
	out := bufio.NewWriter(to) // keeps its first error for Flush
	_, _ = out.WriteString(opening + "\n")
	encoder := xml.NewEncoder(struct{ io.Writer }{out}) // so that it does not flush out after each element
	encoder.Indent("  ", "  ")
	host, _ := os.Hostname() // the field may be empty
	err := errors.Join(
		encoder.Encode(creator{Date: date(now), Host: host, Tool: tool{l.Version, "baton"}, Comment: l.Comment}),
		encoder.Encode(process{Process: "transfer", Ignore: append(l.ignored(), l.symlinks()...)}))
	hashes, started := xml.StartElement{Name: xml.Name{Local: "hashes"}}, false
	for i, entry := range l.Listing.Entries {
		if err != nil || !l.has(i) {
			continue
		}
		if !started { // the schema forbids the element if it is empty
			started, err = true, encoder.EncodeToken(hashes)
		}
		var h hash
		h.Path.Size, h.Path.Modified, h.Path.Text = entry.Size, date(time.Unix(0, entry.ModTime)), l.path(i)
		h.XXH64.Action, h.XXH64.Date, h.XXH64.Hex = "original", date(now), fmt.Sprintf("%016x", sums[i])
		err = errors.Join(err, encoder.Encode(h))
	}
	if started {
		err = errors.Join(err, encoder.EncodeToken(hashes.End()))
	}
	err = errors.Join(err, encoder.Close())
	_, _ = out.WriteString("\n</hashlist>\n")
	return errors.Join(err, out.Flush())
}
