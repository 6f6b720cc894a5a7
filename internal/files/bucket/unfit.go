package bucket

// This file finds the entries that a bucket can't hold, before any of them is fetched.

import (
	"context"
	"fmt"
	"maps"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"sync"
	"unicode/utf8"

	"github.com/dustin/go-humanize"
	"golang.org/x/text/unicode/norm"

	"baton/internal/core/fault"
	"baton/internal/core/listing"
	"baton/internal/files/dest"
	"baton/internal/files/tree"
)

const maxKeyBytes = 1024

// largestObject returns the limit that a provider has published. No request shows it before the last part is sent.
func (c *Client) largestObject() int64 {
	server, _ := url.Parse(c.server) // Connect has checked it
	switch host := "." + server.Hostname(); {
	case strings.HasSuffix(host, ".r2.cloudflarestorage.com"):
		return 5<<40 - 5<<30
	case strings.HasSuffix(host, ".storage.googleapis.com"):
		return 5 << 40
	case strings.HasSuffix(host, ".backblazeb2.com"):
		return 10e12
	}
	return maxParts * maxPartBytes
}

// refuseUnfit names the entries that no bucket can hold.
func (d *deposit) refuseUnfit() error {
	var problems tree.Problems
	largest := d.largestObject()
	for i, e := range d.Listing.Entries {
		switch key := d.key(i); {
		case !d.Only.Has(i):
		case e.Kind == listing.Symlink:
			problems.Add(d.Listing.Path(i), "is a symbolic link, which a bucket can't hold")
		case !utf8.ValidString(d.Listing.Base(i)):
			problems.Add(d.Listing.Path(i), "its name is not UTF-8")
		case slices.Contains(strings.Split(d.Listing.Base(i), `\`), ".."): // so not even a probe may try it
			problems.Add(d.Listing.Path(i), "has .. beside a backslash, which some servers follow out of the package")
		case len(key) > maxKeyBytes:
			problems.Add(d.Listing.Path(i), fmt.Sprintf("its key would have %d bytes, and the limit is %d", len(key), maxKeyBytes))
		case e.Size > largest:
			problems.Add(d.Listing.Path(i), fmt.Sprintf("has %s, and this server holds at most %s in one object", humanize.Bytes(uint64(e.Size)), humanize.Bytes(uint64(largest))))
		}
	}
	return unfit(&problems)
}

func unfit(problems *tree.Problems) error {
	if err := problems.Err("this bucket can't hold the package as it is, and names are never altered"); err != nil {
		return fault.WithHint(dest.NewUnfit(err), "receive into a folder, or pick the other files with --only")
	}
	return nil
}

// traits returns what servers may take amiss in a name.
func traits(name string) (all []string) {
	for _, r := range name {
		switch {
		case r >= 'a' && r <= 'z', r >= 'A' && r <= 'Z', r >= '0' && r <= '9', r == '.', r == '_', r == '-':
		case r < utf8.RuneSelf:
			all = append(all, "the character "+strconv.QuoteRune(r))
		default:
			all = append(all, fmt.Sprintf("characters of %d bytes", utf8.RuneLen(r)))
		}
	}
	for trait, has := range map[string]bool{
		"a dot or a space at its end": strings.TrimRight(name, ". ") != name,
		"a space at its start":        strings.HasPrefix(name, " "),
		"separate accents":            !norm.NFC.IsNormalString(name),
		"composed accents":            !norm.NFD.IsNormalString(name),
		"over 255 bytes":              len(name) > 255,
	} {
		if has {
			all = append(all, trait)
		}
	}
	return all
}

// These traits are not those of a name by itself.
const longest, clash, hollow = "so many bytes", "a twin in another spelling", "a slash at its end, which an empty folder needs"

// sampleNames returns, by trait, the wanted entries that have it and the names that stand for them.
func sampleNames(l *listing.Listing, only listing.Selection) (having map[string][]int, samples map[string][]string) {
	having, samples = map[string][]int{}, map[string][]string{}
	for i := range l.Entries {
		if !only.Has(i) {
			continue
		}
		name := l.Base(i)
		own := traits(name)
		for _, trait := range own {
			// The name with the fewest other traits blames this one least wrongly.
			if having[trait] = append(having[trait], i); samples[trait] == nil || len(own) < len(traits(samples[trait][0])) {
				samples[trait] = []string{name}
			}
		}
		if l.Entries[i].Kind == listing.Folder && hasObject(l, i) {
			having[hollow], samples[hollow] = append(having[hollow], i), []string{"folder/"}
		}
		if len(own) == 0 && (samples[longest] == nil || len(name) > len(samples[longest][0])) {
			having[longest], samples[longest] = []int{i}, []string{name}
		}
	}
	for a, b := range l.Clashes() {
		if only.Has(a) && only.Has(b) {
			having[clash], samples[clash] = append(having[clash], b), []string{l.Base(a), l.Base(b)}
		}
	}
	return having, samples
}

// tryNames stores the samples, and names all entries with a trait whose sample did not come back as it was.
func (p probe) tryNames(ctx context.Context, l *listing.Listing, only listing.Selection, c checksum) error {
	having, samples := sampleNames(l, only)
	var mu sync.Mutex
	tried, rejected := slices.Collect(maps.Keys(samples)), map[string]bool{}
	folder := func(trait string) string { return strconv.Itoa(slices.Index(tried, trait)) + "/" }
	err := each(ctx, tried, func(ctx context.Context, trait string) error {
		for _, name := range samples[trait] {
			sums := c.ofText(probeBody)
			if trait == hollow {
				sums = c.ofText("")
			}
			if _, err := p.write(ctx, folder(trait)+name, sums, condition{}); isRejection(err) {
				mu.Lock()
				rejected[trait] = true
				mu.Unlock()
			} else if err != nil {
				return err
			}
		}
		return nil
	})
	if err != nil {
		return err
	}
	stored, err := p.list(ctx, p.place)
	if err != nil {
		return err
	}
	why := map[int]string{}
	for _, trait := range slices.Sorted(slices.Values(tried)) {
		if slices.ContainsFunc(samples[trait], func(name string) bool { return !stored[p.prefix()+folder(trait)+name].exists() }) {
			for _, i := range having[trait] {
				why[i] = "the server " + map[bool]string{true: "refuses", false: "changes"}[rejected[trait]] + " a name with " + trait
			}
		}
	}
	var problems tree.Problems
	for i, text := range why {
		problems.Add(l.Path(i), text)
	}
	return unfit(&problems)
}
