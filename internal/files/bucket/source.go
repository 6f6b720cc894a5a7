package bucket

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strings"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"baton/internal/core/digest"
	"baton/internal/core/fault"
	"baton/internal/core/listing"
	"baton/internal/core/printable"
	"baton/internal/files/endpoint"
	"baton/internal/files/source"
	"baton/internal/files/tree"
)

// A snapshot is an object, or the objects below a prefix, as one listing has found them.
type snapshot struct {
	*reader
	listing *listing.Listing
	address string
	options source.Options
	changed string
}

// Scan lists the object at an address or, if there is none or the address ends in a slash, all objects below it. It
// names every object that can't be sent. The source's reads end with lasting.
func (c *Client) Scan(ctx, lasting context.Context, address string, opts source.Options) (endpoint.Source, error) {
	top, l, objects, err := c.choose(ctx, address, opts)
	if err != nil {
		return nil, err
	} else if err := c.refuseArchived(ctx, top, objects); err != nil {
		return nil, err
	}
	opts.Rescan, opts.Warn, opts.Checks = true, nil, nil
	return &snapshot{reader: c.newReader(lasting, top, l, listing.Selection{}, objects), listing: l, address: address, options: opts}, nil
}

var errNothing = errors.New("no object is there")

// choose returns the listing of a send, and the object of each of its files.
func (c *Client) choose(ctx context.Context, address string, opts source.Options) (top place, l *listing.Listing, objects []object, err error) {
	if top, err = parse(address); err != nil {
		return top, nil, nil, err
	}
	// The keys may allow only one of the two looks.
	var single object
	var found map[string]object
	var unseen error
	if top.key != "" && !strings.HasSuffix(address, "/") {
		if single, _, unseen = c.head(ctx, top); unseen != nil && statusOf(unseen) != http.StatusForbidden {
			return top, nil, nil, unseen
		}
	}
	if single.size == 0 { // some servers answer for a folder as for an empty object
		if found, err = c.list(ctx, top); err != nil {
			return top, nil, nil, err
		}
	}
	if len(found) == 0 && single.exists() {
		l, err := source.Choose(ctx, address, top.name(), []source.Named{nameOf(single, "")}, opts)
		return top, l, []object{single}, err
	} else if len(found) == 0 {
		return top, nil, nil, cmp.Or(unseen, tree.Failure("send", address, errNothing))
	}
	var all []source.Named
	for o := range maps.Values(found) {
		all = append(all, nameOf(o, strings.TrimPrefix(o.key, top.prefix())))
	}
	if l, err = source.Choose(ctx, address, top.name(), all, opts); err != nil {
		return top, nil, nil, err
	}
	objects = make([]object, len(l.Entries))
	for i, e := range l.Entries {
		if e.Kind == listing.File {
			objects[i] = found[keyOf(top, l, i)]
		}
	}
	return top, l, objects, nil
}

func nameOf(o object, inner string) source.Named {
	n := source.Named{Inner: strings.TrimSuffix(inner, "/"), Folder: strings.HasSuffix(o.key, "/"), Size: o.size, ModTime: o.time}
	switch {
	case inner != "" && !isPlain(n.Inner):
		n.Unfit = "has //, . or .. in its key"
	case n.Folder && o.size > 0:
		n.Unfit = "ends in a slash, and holds bytes"
	case !n.Folder && o.etag == "":
		n.Unfit = "has no ETag, so a change would not show"
	}
	return n
}

// keyOf returns the key of entry i of the package at top. A folder's ends in a slash.
func keyOf(top place, l *listing.Listing, i int) string {
	if i > 0 {
		top = top.child(l.Inner(i))
	}
	if l.Entries[i].Kind == listing.Folder {
		return top.prefix()
	}
	return top.key
}

// refuseArchived names the objects that can't be read until they are restored. A listing gives only their class.
func (c *Client) refuseArchived(ctx context.Context, top place, objects []object) error {
	cold := []types.ObjectStorageClass{types.ObjectStorageClassGlacier, types.ObjectStorageClassDeepArchive}
	doubtful := slices.DeleteFunc(slices.Clone(objects), func(o object) bool {
		return o.size == 0 || !slices.Contains(cold, o.class) && o.class != types.ObjectStorageClassIntelligentTiering
	})
	var problems tree.Problems
	err := each(ctx, doubtful, func(ctx context.Context, o object) error {
		_, facts, err := c.head(ctx, place{top.bucket, o.key})
		if err == nil && (facts.ArchiveStatus != "" || slices.Contains(cold, o.class) && !strings.Contains(aws.ToString(facts.Restore), `ongoing-request="false"`)) {
			problems.Add(top.address(o.key), "is archived in "+printable.Text(string(o.class)))
		}
		return err
	})
	if archived := problems.Err("can't send " + printable.Text(top.String())); err == nil && archived != nil {
		return fault.WithHint(archived, "restore these with the provider's tool, or leave them out with --exclude")
	}
	return err
}

func (s *snapshot) Listing() *listing.Listing { return s.listing }

func (s *snapshot) Fingerprint() digest.Hash {
	sum := digest.Sum("bucket stamp", fmt.Appendf(nil, "%q %q", s.client.server, s.top.bucket))
	for _, o := range s.objects {
		sum = digest.Sum("bucket stamp", sum[:], fmt.Appendf(nil, "%q %q %d %d", o.key, o.etag, o.size, o.time))
	}
	return sum
}

// Unchanged lists again. If both listings agree, all those objects existed together between the two.
func (s *snapshot) Unchanged(ctx context.Context) (bool, error) {
	_, l, objects, err := s.client.choose(ctx, s.address, s.options)
	if err != nil {
		return false, err
	}
	for i := range max(len(objects), len(s.objects)) {
		switch {
		case i == len(s.objects):
			s.changed = l.Path(i)
		case i == len(objects):
			s.changed = s.listing.Path(i)
		case l.Inner(i) != s.listing.Inner(i) && slices.Compare(strings.Split(l.Inner(i), "/"), strings.Split(s.listing.Inner(i), "/")) < 0:
			s.changed = l.Path(i)
		case l.Inner(i) != s.listing.Inner(i) || !voucherOf(s.objects[i]).covers(objects[i]):
			s.changed = s.listing.Path(i)
		default:
			continue
		}
		return false, nil
	}
	return true, nil
}

func (s *snapshot) Changed() string { return s.changed }

func (*snapshot) NeedsSecondRead(listing.Range) bool { return false }
