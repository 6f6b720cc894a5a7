package mhl

// This file reads the lists that other programs have written: stand-alone manifests, and histories. A history is a
// folder named ascmhl, with a manifest for each generation and a chain that names them.

import (
	"bufio"
	"cmp"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"

	"github.com/bmatcuk/doublestar/v4"
	"golang.org/x/text/unicode/norm"

	"baton/internal/files/tree"
)

// HistoryName is the name of a history's folder.
const HistoryName = "ascmhl"

const chainName = "ascmhl_chain.xml"

// errOlderFormat means a list of MHL version 1, which is no ASC MHL.
var errOlderFormat = errors.New("it is of the older MHL format")

type manifest struct {
	XMLName    xml.Name `xml:"hashlist"`
	Version    string   `xml:"version,attr"`
	Ignore     []string `xml:"processinfo>ignore>pattern"`
	Files      []listed `xml:"hashes>hash"`
	Folders    []listed `xml:"hashes>directoryhash"`
	References []listed `xml:"references>hashlistreference"`
}

type chain struct {
	XMLName     xml.Name `xml:"ascmhldirectory"`
	Generations []listed `xml:"hashlist"`
}

// A listed is what a manifest or a chain says of one path.
type listed struct {
	Sequence int `xml:"sequencenr,attr"`
	Path     struct {
		Size *int64 `xml:"size,attr"`
		Text string `xml:",chardata"`
	} `xml:"path"`
	Previous string `xml:"previousPath"`
	Hashes   []struct {
		XMLName xml.Name
		Action  string `xml:"action,attr"`
		Text    string `xml:",chardata"`
	} `xml:",any"`
}

// An expectation is what a file must be like.
type expectation struct {
	size      *int64
	algorithm *algorithm // nil if no list has a hash that may be used
	hash      string
}

// expectation picks the hash that is the quickest to compute.
func (l listed) expectation() expectation {
	for i := range algorithms {
		for _, h := range l.Hashes {
			if h.XMLName.Local == algorithms[i].name && h.Action != "failed" {
				return expectation{l.Path.Size, &algorithms[i], strings.TrimSpace(h.Text)}
			}
		}
	}
	return expectation{}
}

// expectations has paths with slashes, in composed form, since macOS may spell a name either way.
type expectations map[string]expectation

func spelling(text string) string { return norm.NFC.String(path.Clean(text)) }

func decode[T manifest | chain](file string) (document T, _ error) {
	f, err := os.OpenFile(file, tree.ReadOnly, 0)
	if err != nil {
		return document, tree.Failure("read", file, err)
	}
	defer f.Close()
	err = xml.NewDecoder(bufio.NewReader(f)).Decode(&document)
	if _, isDisks := errors.AsType[*fs.PathError](err); isDisks {
		return document, tree.Failure("read", file, err)
	} else if errors.Is(err, io.EOF) {
		err = errors.New("it has no XML")
	}
	if err != nil {
		return document, unreadable{file, fmt.Errorf("it is no ASC MHL file, or is cut short: %w", err)}
	}
	return document, nil
}

// An unreadable is a list whose contents are at fault, and not its disk.
type unreadable struct {
	file string
	error
}

func (u unreadable) Unwrap() error { return u.error }

// A demand is what some manifests expect of one folder.
type demand struct {
	expectations
	ignore []string
}

// readLists takes some manifests with one scope as generations, the oldest first.
func readLists(files ...string) (*demand, error) {
	all := &demand{expectations: expectations{}}
	for _, file := range files {
		m, err := decode[manifest](file)
		switch {
		case err != nil:
			return nil, err
		case strings.HasPrefix(m.Version, "1."):
			return nil, unreadable{file, errOlderFormat}
		case m.Version != "2.0":
			return nil, unreadable{file, fmt.Errorf("it is of version %.20q, and baton reads 2.0", m.Version)}
		}
		for _, l := range slices.Concat(m.Files, m.References) {
			if name := spelling(l.Path.Text); name == "." || !fs.ValidPath(name) {
				return nil, unreadable{file, fmt.Errorf("its path %.200q is not inside its folder", l.Path.Text)}
			}
		}
		all.add(m)
		all.ignore = append(all.ignore, m.Ignore...)
	}
	maps.DeleteFunc(all.expectations, func(name string, _ expectation) bool { return isIgnored(name, all.ignore) })
	return all, nil
}

// add applies a generation.
func (all expectations) add(m manifest) {
	renamed := expectations{}
	move := func(from, to string) {
		if was, has := all[from]; has {
			renamed[to] = was
			delete(all, from)
		}
	}
	for _, l := range m.Files {
		if l.Previous != "" {
			move(spelling(l.Previous), spelling(l.Path.Text))
		}
	}
	folders := slices.DeleteFunc(m.Folders, func(l listed) bool { return l.Previous == "" })
	slices.SortFunc(folders, func(a, b listed) int { return cmp.Compare(len(b.Previous), len(a.Previous)) }) // inner ones first
	for _, l := range folders {
		from, to := spelling(l.Previous)+"/", spelling(l.Path.Text)+"/"
		for name := range all {
			if rest, inside := strings.CutPrefix(name, from); inside {
				move(name, to+rest)
			}
		}
	}
	maps.Copy(all, renamed)
	for _, l := range slices.Concat(m.Files, m.References) {
		name, now := spelling(l.Path.Text), l.expectation()
		if was, has := all[name]; !has || now.algorithm != nil && (was.algorithm == nil || now.algorithm.cost <= was.algorithm.cost || l.isOriginal()) {
			all[name] = now
		}
	}
}

// isOriginal reports whether l owes nothing to the path's earlier hashes.
func (l listed) isOriginal() bool {
	for _, h := range l.Hashes {
		if h.Action == "original" {
			return true
		}
	}
	return false
}

// plainBraces keeps doublestar from reading {a,b} as a choice. It leaves escaped characters alone.
var plainBraces = strings.NewReplacer(`\\`, `\\`, `\{`, `\{`, `\}`, `\}`, "{", `\{`, "}", `\}`)

// isIgnored reads patterns as the lines of a .gitignore file. It leaves the lists of nested histories alone, which
// every history ignores and yet refers to.
func isIgnored(name string, patterns []string) bool {
	for end := 0; end < len(name); end++ {
		step, _, isFolder := strings.Cut(name[end:], "/")
		if end += len(step); step == HistoryName {
			break
		}
		ignored := false
		for _, pattern := range patterns {
			pattern, negated := strings.CutPrefix(strings.TrimRight(pattern, " "), "!")
			pattern, foldersOnly := strings.CutSuffix(pattern, "/")
			subject := step
			if strings.Contains(pattern, "/") {
				pattern, subject = strings.TrimPrefix(pattern, "/"), name[:end]
			}
			if matches, _ := doublestar.Match(plainBraces.Replace(norm.NFC.String(pattern)), subject); matches && (isFolder || !foldersOnly) { // a wrong pattern matches nothing
				ignored = !negated
			}
		}
		if ignored {
			return true
		}
	}
	return false
}

// manifestsIn returns the paths of a folder's manifests, in the order of their names.
func manifestsIn(folder string) (files []string, _ error) {
	entries, err := os.ReadDir(folder)
	for _, e := range entries {
		if !e.IsDir() && !strings.HasPrefix(e.Name(), ".") && strings.EqualFold(path.Ext(e.Name()), ".mhl") {
			files = append(files, filepath.Join(folder, e.Name()))
		}
	}
	return files, tree.Failure("read", folder, err)
}

// readHistory returns what the history in folder expects of the folder above it, its own manifests included.
func readHistory(folder string) (*demand, error) {
	c, err := decode[chain](filepath.Join(folder, chainName))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	present, err := manifestsIn(folder)
	if err != nil {
		return nil, err
	}
	var files []string
	slices.SortStableFunc(c.Generations, func(a, b listed) int { return cmp.Compare(a.Sequence, b.Sequence) })
	for _, l := range c.Generations {
		file := filepath.Join(folder, l.Path.Text)
		if filepath.Dir(file) != folder {
			return nil, unreadable{filepath.Join(folder, chainName), fmt.Errorf("its path %.200q is not inside its folder", l.Path.Text)}
		} else if _, err := os.Stat(file); errors.Is(err, fs.ErrNotExist) {
			return nil, unreadable{file, errors.New(isMissing)}
		}
		files = append(files, file)
	}
	// The chain is written last, so it may lack the newest manifests. Their names begin with their numbers.
	files = append(files, slices.DeleteFunc(present, func(file string) bool {
		return slices.ContainsFunc(files, func(chained string) bool { return strings.EqualFold(spelling(chained), spelling(file)) })
	})...)
	if len(files) == 0 {
		return nil, unreadable{folder, errors.New("it holds no hash list")}
	}
	all, err := readLists(files...)
	if err != nil {
		return nil, err
	}
	for _, l := range c.Generations {
		all.expectations[spelling(HistoryName+"/"+l.Path.Text)] = l.expectation()
	}
	return all, nil
}
