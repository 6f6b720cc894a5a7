package bucket

import (
	"context"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"golang.org/x/sync/errgroup"

	"baton/internal/core/fault"
	"baton/internal/core/listing"
	"baton/internal/core/printable"
)

// An object is one line of a listing. The zero value is none.
type object struct {
	key, etag string
	size      int64
	time      int64 // whole seconds, in nanoseconds since 1970
	class     types.ObjectStorageClass
}

func (o object) exists() bool { return o.key != "" }

// isMarker reports whether o stands for a folder.
func (o object) isMarker() bool { return strings.HasSuffix(o.key, "/") && o.size == 0 }

func bare(etag *string) string { return strings.Trim(aws.ToString(etag), `"`) }

func quoted(etag string) *string { return new(`"` + etag + `"`) }

// seconds drops what a listing has and a header lacks.
func seconds(t *time.Time) int64 {
	if t == nil {
		return 0
	}
	return t.Truncate(time.Second).UnixNano()
}

// eachPage calls visit for the pages of a listing, until it returns false. The SDK's own loop would take a listing
// that was cut short for a whole one.
func (c *Client) eachPage(ctx context.Context, p place, ask s3.ListObjectsV2Input, visit func(keys []object, prefixes []string) bool) error {
	ask.Bucket, ask.EncodingType = &p.bucket, types.EncodingTypeUrl
	for tokens := map[string]bool{"": true}; ; {
		page, err := call(ctx, c, "list", p.String(), func() (*s3.ListObjectsV2Output, error) {
			page, err := c.s3.ListObjectsV2(ctx, &ask)
			if err == nil && (page.IsTruncated == nil || *page.IsTruncated && tokens[aws.ToString(page.NextContinuationToken)]) {
				return nil, fmt.Errorf("%w: it has cut the listing short, and gives no way to go on", errUnsound)
			}
			return page, err
		})
		if err != nil {
			return err
		}
		keys, prefixes, err := decodePage(page, aws.ToString(ask.Prefix))
		if err != nil {
			return fault.Local.Errorf("list %s: %w: %w", printable.Text(p.String()), errUnsound, err)
		} else if !visit(keys, prefixes) || !*page.IsTruncated {
			return nil
		}
		ask.ContinuationToken, tokens[*page.NextContinuationToken] = page.NextContinuationToken, true
	}
}

func decodePage(page *s3.ListObjectsV2Output, prefix string) (keys []object, prefixes []string, err error) {
	decode := func(text *string) (key string, err error) {
		if key = aws.ToString(text); page.EncodingType == types.EncodingTypeUrl { // a server may ignore the request for it
			key, err = url.QueryUnescape(key)
		}
		if err == nil && (key == "" || !strings.HasPrefix(key, prefix)) {
			err = fmt.Errorf("it has %q, which lies elsewhere", key)
		}
		return key, err
	}
	for _, o := range page.Contents {
		key, err := decode(o.Key)
		if err != nil {
			return nil, nil, err
		}
		keys = append(keys, object{key, bare(o.ETag), aws.ToInt64(o.Size), seconds(o.LastModified), o.StorageClass})
	}
	for _, common := range page.CommonPrefixes {
		key, err := decode(common.Prefix)
		if err != nil {
			return nil, nil, err
		}
		prefixes = append(prefixes, key)
	}
	return keys, prefixes, nil
}

// list returns the objects below p, by key.
func (c *Client) list(ctx context.Context, p place) (map[string]object, error) {
	const most = 2 * listing.MaxEntries // some may be left out
	all := map[string]object{}
	err := c.eachPage(ctx, p, s3.ListObjectsV2Input{Prefix: new(p.prefix())}, func(keys []object, _ []string) bool {
		for _, o := range keys {
			all[o.key] = o
		}
		return len(all) <= most
	})
	if len(all) > most {
		return nil, fault.Local.Errorf("%s holds more than %d objects; name a longer prefix", printable.Text(p.String()), most)
	}
	return all, err
}

// listWithTop is [Client.list], and adds the object whose key is p's own.
func (c *Client) listWithTop(ctx context.Context, p place) (map[string]object, error) {
	all, err := c.list(ctx, p)
	if err != nil || p.key == "" {
		return all, err
	}
	top, _, err := c.head(ctx, p)
	if top.exists() && (top.size > 0 || len(all) == 0) { // some servers answer for a folder as for an empty object
		all[top.key] = top
	}
	return all, err
}

// Names returns what lies directly below an address.
func (c *Client) Names(ctx context.Context, address string) (names []string, _ error) {
	p, err := parse(address)
	if err != nil {
		return nil, err
	}
	err = c.eachPage(ctx, p, s3.ListObjectsV2Input{Prefix: new(p.prefix()), Delimiter: new("/")}, func(keys []object, prefixes []string) bool {
		for _, o := range keys {
			prefixes = append(prefixes, o.key)
		}
		for _, key := range prefixes {
			names = append(names, strings.TrimSuffix(strings.TrimPrefix(key, p.prefix()), "/"))
		}
		return true
	})
	return names, err
}

// head returns the object at p, which is none if the key is free, and all that the server says of it.
func (c *Client) head(ctx context.Context, p place) (object, *s3.HeadObjectOutput, error) {
	ask := func() (*s3.HeadObjectOutput, error) {
		return call(ctx, c, "examine", p.address(p.key), func() (*s3.HeadObjectOutput, error) {
			return c.s3.HeadObject(ctx, &s3.HeadObjectInput{Bucket: &p.bucket, Key: &p.key})
		})
	}
	got, err := ask()
	free := false
	// Such an answer has no body to say why. AWS gives 400 for expired keys, and 403 for a free key to those who may
	// list only a part of the bucket.
	if status := statusOf(err); status == http.StatusBadRequest || status == http.StatusForbidden {
		listed, unlistable := c.listOne(ctx, p)
		if free = unlistable == nil && !listed.exists(); unlistable != nil {
			err = unlistable
		} else if listed.exists() {
			got, err = ask()
		}
	}
	if free || statusOf(err) == http.StatusNotFound && !hasCode(err, "NoSuchBucket") {
		return object{}, &s3.HeadObjectOutput{}, nil
	} else if err != nil {
		return object{}, nil, err
	}
	return object{p.key, bare(got.ETag), aws.ToInt64(got.ContentLength), seconds(got.LastModified), types.ObjectStorageClass(got.StorageClass)}, got, nil
}

// listOne returns the line that a listing has for p's own key, if any.
func (c *Client) listOne(ctx context.Context, p place) (listed object, _ error) {
	err := c.eachPage(ctx, p, s3.ListObjectsV2Input{Prefix: &p.key, Delimiter: new("/")}, func(keys []object, _ []string) bool {
		if at := slices.IndexFunc(keys, func(o object) bool { return o.key == p.key }); at >= 0 {
			listed = keys[at]
		}
		return !listed.exists()
	})
	return listed, err
}

// each calls do for all items, many at a time, until one fails.
func each[T any](ctx context.Context, items []T, do func(context.Context, T) error) error {
	group, inner := errgroup.WithContext(ctx)
	group.SetLimit(atOnce)
	for _, item := range items {
		if inner.Err() == nil {
			group.Go(func() error { return do(inner, item) })
		}
	}
	if err := group.Wait(); err != nil {
		return err
	}
	return context.Cause(ctx)
}
