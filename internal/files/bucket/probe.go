package bucket

// Servers ignore headers and rewrite names, and answer 200 all the same. So a few tiny objects under a hidden prefix
// show what this one really does.

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"maps"
	"net/http"
	"path"
	"slices"
	"strings"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"golang.org/x/sync/errgroup"

	"baton/internal/core/fault"
	"baton/internal/core/printable"
	"baton/internal/system/progress"
)

// tidyTime is how long a probe that was stopped goes on deleting its objects.
const tidyTime = 2 * time.Second

// facts are what a server was seen to enforce.
type facts struct {
	checksum   checksum
	conditions bool // If-None-Match and If-Match, on a write
}

// A probe is one use of a hidden prefix.
type probe struct {
	*Client
	place
	notes *notes // of a receive, or nil
}

// probeEntry stands for the upload of a probe in the notes.
const probeEntry = copyEntry + 1

// withProbe deletes whatever is under the prefix after try. With notes, the prefix is that of the earlier runs, so
// what a killed one has left goes too.
func (c *Client) withProbe(ctx context.Context, out place, n *notes, try func(probe) error) error {
	if err := c.refuseObjectAbove(ctx, out); err != nil {
		return err
	}
	name := ".baton-" + rand.Text()[:8] + ".partial"
	if n != nil {
		name = cmp.Or(n.probe, name)
		if err := cmp.Or(n.add(note{Probe: name}), c.abort(ctx, out, n, probeEntry)); err != nil {
			return err
		}
	}
	p := probe{c, out.child(name), n}
	failed := try(p)
	tidying, cancel := context.WithCancel(context.WithoutCancel(ctx))
	defer cancel()
	defer context.AfterFunc(ctx, func() { time.AfterFunc(tidyTime, cancel) })()
	left, err := c.list(tidying, p.place)
	if err == nil {
		err = each(tidying, slices.Collect(maps.Values(left)), func(ctx context.Context, o object) error { return c.remove(ctx, out, object{key: o.key}) })
	}
	if err != nil && failed == nil {
		progress.From(ctx).Warn("a few bytes of a trial stay under " + printable.Text(p.String()) + ": " + err.Error())
	}
	return failed
}

// refuseObjectAbove fails if out, or a prefix around it, is the key of an object. Servers drop such an object for the
// first key below it, or hide that key.
func (c *Client) refuseObjectAbove(ctx context.Context, out place) error {
	for ; out.key != "" && out.key != "."; out.key = path.Dir(out.key) {
		o, _, err := c.head(ctx, out)
		taken := o.exists()
		if taken && o.size == 0 { // some servers answer for a folder as for an empty object
			o, err = c.listOne(ctx, out)
			taken = o.exists()
		}
		if err != nil && statusOf(err) != http.StatusForbidden { // the keys may reach no further than the prefix
			return err
		} else if taken {
			return fault.WithHint(fault.Local.Errorf("%s is an object, so nothing can be put below it", printable.Text(out.String())), "receive under another prefix")
		}
	}
	return nil
}

// CheckWritable fails if the keys can't write below an address.
func (c *Client) CheckWritable(ctx context.Context, address string) error {
	out, err := parse(address)
	if err != nil {
		return err
	}
	return c.withProbe(ctx, out, nil, func(p probe) error {
		_, err := p.findChecksum(ctx, false)
		return err
	})
}

func (d *deposit) probe(ctx context.Context) error {
	inParts := false
	for i, e := range d.Listing.Entries {
		inParts = inParts || d.Only.Has(i) && e.Size > smallestPart
	}
	return d.withProbe(ctx, d.out, d.notes, func(p probe) (err error) {
		if d.facts.checksum, err = p.findChecksum(ctx, inParts); err != nil {
			return err
		}
		var group errgroup.Group
		group.Go(func() (err error) {
			d.facts.conditions, err = p.findConditions(ctx, d.facts.checksum)
			return err
		})
		group.Go(func() error { return p.tryNames(ctx, d.Listing, d.Only, d.facts.checksum) })
		return group.Wait()
	})
}

const probeBody = "baton"

func (c checksum) ofText(text string) headers {
	h, _ := c.of(strings.NewReader(text)) // a hash takes every write
	return h
}

// write stores the body of a probe, and returns its ETag.
func (p probe) write(ctx context.Context, name string, sums headers, when condition) (string, error) {
	body := probeBody
	if strings.HasSuffix(name, "/") { // the marker of a folder
		body = ""
	}
	got, err := call(ctx, p.Client, "write to", p.String(), func() (*s3.PutObjectOutput, error) {
		return p.s3.PutObject(ctx, &s3.PutObjectInput{
			Bucket: &p.bucket, Key: new(p.prefix() + name), Body: strings.NewReader(body),
			ChecksumCRC64NVME: sums.crc, ContentMD5: sums.md5, IfMatch: when.match, IfNoneMatch: when.noneMatch,
		})
	})
	if err != nil {
		return "", err
	} else if bare(got.ETag) == "" && body != "" {
		return "", fault.Local.Errorf("write to %s: %w: it has no ETag", printable.Text(p.String()), errUnsound)
	}
	return bare(got.ETag), nil
}

// isRejection reports whether a server has understood a request, and will not have it in that form.
func isRejection(err error) bool {
	return statusOf(err) == http.StatusBadRequest && !fault.Later.Has(err) || statusOf(err) == http.StatusNotImplemented
}

// enforces reports whether send works with the right checksum, and is rejected with a wrong one.
func enforces(c checksum, send func(headers) error) (bool, error) {
	if err := send(c.ofText(probeBody)); isRejection(err) {
		return false, nil
	} else if err != nil {
		return false, err
	}
	err := send(c.ofText("another body"))
	if isRejection(err) {
		return true, nil
	}
	return false, err
}

func (p probe) findChecksum(ctx context.Context, inParts bool) (checksum, error) {
	for _, c := range checksums {
		works, err := enforces(c, func(sums headers) error {
			_, err := p.write(ctx, "checksum", sums, condition{})
			return err
		})
		if works && inParts {
			works, err = p.enforcesOnParts(ctx, c)
		}
		if works || err != nil {
			return c, err
		}
	}
	_, err := p.write(ctx, "checksum", headers{}, condition{})
	return noChecksum, err
}

func (p probe) enforcesOnParts(ctx context.Context, c checksum) (_ bool, err error) {
	u := &upload{Key: p.prefix() + "parts", Checksum: c}
	if err := p.begin(ctx, p.place, u, nil); isRejection(err) {
		return false, nil
	} else if err != nil {
		return false, err
	}
	defer func() { err = errors.Join(err, p.abort(ctx, p.place, p.notes, probeEntry)) }()
	if err := p.notes.add(note{Entry: probeEntry, Upload: u}); err != nil {
		return false, err
	}
	return enforces(c, func(sums headers) error {
		_, err := p.sendPart(ctx, p.place, u, 1, strings.NewReader(probeBody), sums)
		return err
	})
}

func (p probe) findConditions(ctx context.Context, c checksum) (bool, error) {
	sums := c.ofText(probeBody)
	etag, err := p.write(ctx, "conditions", sums, condition{})
	for _, when := range []condition{replacing(""), replacing(strings.Repeat("0", len(etag)))} {
		if err != nil {
			break
		} else if _, err = p.write(ctx, "conditions", sums, when); statusOf(err) == http.StatusPreconditionFailed {
			err = nil
		} else if err == nil || isRejection(err) {
			return false, nil
		}
	}
	return err == nil, err
}
