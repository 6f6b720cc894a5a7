package main

import (
	"errors"
	"io/fs"
	"maps"
	"os"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/spf13/cobra"

	"baton/internal/cli"
	"baton/internal/cli/output"
)

var checkout = os.DirFS("../..")

// texts returns the files that match the patterns, by path.
func texts(t *testing.T, patterns ...string) map[string]string {
	t.Helper()
	found := map[string]string{}
	for _, pattern := range patterns {
		names, _ := fs.Glob(checkout, pattern)
		for _, name := range names {
			text, err := fs.ReadFile(checkout, name)
			if err != nil {
				t.Fatal(err)
			}
			found[name] = string(text)
		}
	}
	if len(found) == 0 {
		t.Fatalf("no file matches %v", patterns)
	}
	return found
}

func manual(t *testing.T) map[string]string {
	return texts(t, "README.md", "docs/*.md", "docs/design/*.md")
}

func sources(t *testing.T) map[string]string {
	return texts(t, "*.go", "cmd/*/*.go", "internal/*/*.go", "internal/*/*/*.go", "internal/*/*/*/*.go", "scripts/*-*", "scripts/release", "scripts/bugs/run", "packaging/*")
}

// matches returns the first group of each match.
func matches(pattern *regexp.Regexp, text string) (groups []string) {
	for _, match := range pattern.FindAllStringSubmatch(text, -1) {
		groups = append(groups, match[1])
	}
	return groups
}

func exists(name string) bool {
	_, err := fs.Stat(checkout, name)
	return err == nil
}

var (
	codeBlock   = regexp.MustCompile("(?s)```(.*?)```")
	heading     = regexp.MustCompile(`(?m)^#+ (.*)`)
	notInAnchor = regexp.MustCompile(`[^\pL\pN _-]`)
)

func anchors(page string) (names []string) {
	for _, title := range matches(heading, codeBlock.ReplaceAllString(page, "")) {
		names = append(names, strings.ReplaceAll(notInAnchor.ReplaceAllString(strings.ToLower(title), ""), " ", "-"))
	}
	return names
}

func TestLinksInTheDocsResolve(t *testing.T) {
	link := regexp.MustCompile(`\]\(([^):\s]+)\)`) // a colon marks an address on the web
	pages := texts(t, "*.md", "docs/*.md", "docs/design/*.md", "journal/*.md", "journal/bugs/*.md")
	for name, page := range pages {
		for _, target := range matches(link, page) {
			file, anchor, _ := strings.Cut(target, "#")
			if file == "" {
				file = path.Base(name)
			}
			file = path.Join(path.Dir(name), file)
			if !exists(file) || anchor != "" && !slices.Contains(anchors(pages[file]), anchor) {
				t.Errorf("%s links to %s, which is not there", name, target)
			}
		}
	}
}

func TestEveryPageIsInAnIndex(t *testing.T) {
	for index, folder := range map[string]string{"README.md": "docs/", "docs/design/architecture.md": "docs/design/", "journal/README.md": "journal/"} {
		listed := texts(t, index)[index]
		for name := range texts(t, folder+"*.md") {
			if name != index && !strings.Contains(listed, "("+strings.TrimPrefix(name, path.Dir(index)+"/")+")") {
				t.Errorf("%s lacks a line for %s", index, name)
			}
		}
	}
}

// The journal is left out: it tells of code that is gone.
func TestTheManualAndTheCodeNameWhatExists(t *testing.T) {
	var (
		codePath = regexp.MustCompile("(?:[` ]|\\./)((?:cmd|internal|scripts|packaging|\\.ci)/[\\w./-]*\\w)")
		pagePath = regexp.MustCompile(`\b((?:docs|docs/design|journal)/[\w-]+\.md)`)
		testName = regexp.MustCompile("`(Test[A-Z]\\w+)`")
		testFunc = regexp.MustCompile(`(?m)^func (Test\w+)`)
		tests    []string
	)
	for name, source := range sources(t) {
		if strings.HasSuffix(name, "_test.go") {
			tests = append(tests, matches(testFunc, source)...)
		}
		if !strings.Contains(source, ".md") {
			continue
		}
		for _, page := range matches(pagePath, source) {
			if !exists(page) {
				t.Errorf("%s names %s, which is not there", name, page)
			}
		}
	}
	for name, page := range manual(t) {
		for _, file := range matches(codePath, page) {
			if !exists(file) {
				t.Errorf("%s names %s, which is not there", name, file)
			}
		}
		for _, test := range matches(testName, page) {
			if !slices.Contains(tests, test) {
				t.Errorf("%s names %s, which is not there", name, test)
			}
		}
	}
}

func TestTheManualUsesRealCommands(t *testing.T) {
	var (
		command = regexp.MustCompile(`(?m)^ *baton ([^<>#\n]+)`)
		word    = regexp.MustCompile(`("[^"]*"|\S+)`)
		count   int
	)
	for name, page := range manual(t) {
		for _, line := range matches(command, strings.Join(matches(codeBlock, page), "\n")) {
			count++
			cmd, args, err := cli.Root().Find(matches(word, line))
			if err == nil {
				err = errors.Join(cmd.ParseFlags(args), cmd.ValidateArgs(cmd.Flags().Args()), cmd.ValidateRequiredFlags(), cmd.ValidateFlagGroups())
			}
			if err != nil || !cmd.Runnable() {
				t.Errorf("%s: baton %s: %v", name, line, err)
			}
		}
	}
	if count < 60 {
		t.Errorf("found only %d commands", count)
	}
}

// usersPages returns the pages that speak only of baton itself, and not of the lab's programs.
func usersPages(t *testing.T) map[string]string {
	pages := texts(t, "README.md")
	for _, name := range []string{"receive", "guide", "reference", "versions", "files", "scripting", "volunteers", "operators", "security", "promises", "limits", "design/commands", "design/files", "design/operating"} {
		maps.Copy(pages, texts(t, "docs/"+name+".md"))
	}
	return pages
}

func hasFlag(cmd *cobra.Command, name string) bool {
	return cmd.Flag(name) != nil || slices.ContainsFunc(cmd.Commands(), func(sub *cobra.Command) bool { return hasFlag(sub, name) })
}

func TestTheUsersPagesNameRealFlagsAndButtons(t *testing.T) {
	var (
		flag    = regexp.MustCompile("`--([a-z][a-z0-9-]*)")
		label   = regexp.MustCompile(`(?:click|under|open) \*\*([^*]+)\*\*`)
		scripts = strings.Join(slices.Collect(maps.Values(texts(t, "internal/web/page/*.js", "internal/browser/page/files/*.js"))), "\n")
		root    = cli.Root()
	)
	output.AddFlag(root)
	for name, page := range usersPages(t) {
		for _, flag := range matches(flag, page) {
			if !hasFlag(root, flag) {
				t.Errorf("%s names --%s, which no command has", name, flag)
			}
		}
		for _, label := range matches(label, page) {
			if !strings.Contains(scripts, `"`+label+`"`) {
				t.Errorf("%s names the button %q, which the web page lacks", name, label)
			}
		}
	}
}
