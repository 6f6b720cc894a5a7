package bucket

// These are the requests that change a bucket. Each may be repeated, since its answer may be lost.

import (
	"context"
	"fmt"
	"io"
	"maps"
	"net/http"
	"slices"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"baton/internal/system/progress"
)

const (
	maxParts     = 10_000
	maxPartBytes = 5 << 30
	smallestPart = 16 << 20
)

// partBytes returns the size of all parts of an object but the last. R2 needs those to be equal.
func partBytes(size int64) int64 {
	return max(smallestPart, (size+maxParts*blockBytes-1)/(maxParts*blockBytes)*blockBytes)
}

// A condition says what a write may replace. The zero value allows anything.
type condition struct{ match, noneMatch *string }

// replacing allows only the object with an ETag, or for "" only a free key.
func replacing(etag string) condition {
	if etag == "" {
		return condition{noneMatch: new("*")}
	}
	return condition{match: quoted(etag)}
}

// A body is the bytes of an object or a part.
type body interface {
	io.ReaderAt
	Size() int64
}

// tries returns a function that gives each try of a request a reader of its own, since the last may still be read.
// Only the first counts as progress: a server that takes a body and then refuses it, again and again, is a stall.
func tries(ctx context.Context, b body) func() io.ReadSeeker {
	counted := false
	return func() io.ReadSeeker {
		if counted {
			return io.NewSectionReader(b, 0, b.Size())
		}
		counted = true
		return io.NewSectionReader(advancing{b, progress.From(ctx)}, 0, b.Size())
	}
}

type advancing struct {
	body
	tracker *progress.Tracker
}

func (a advancing) ReadAt(p []byte, off int64) (int, error) {
	a.tracker.Advance(0)
	return a.body.ReadAt(p, off)
}

func (c *Client) begin(ctx context.Context, in place, u *upload, metadata map[string]string) error {
	algorithm, kind := u.Checksum.announced()
	got, err := call(ctx, c, "write", in.address(u.Key), func() (*s3.CreateMultipartUploadOutput, error) {
		got, err := c.s3.CreateMultipartUpload(ctx, &s3.CreateMultipartUploadInput{Bucket: &in.bucket, Key: &u.Key, Metadata: metadata, ChecksumAlgorithm: algorithm, ChecksumType: kind})
		if err == nil && aws.ToString(got.UploadId) == "" {
			err = fmt.Errorf("%w: it names no upload", errUnsound)
		}
		return got, err
	})
	if err == nil {
		u.ID = *got.UploadId
	}
	return err
}

func (c *Client) sendPart(ctx context.Context, in place, u *upload, number int32, b body, sums headers) (part, error) {
	next := tries(ctx, b)
	return call(ctx, c, "write", in.address(u.Key), func() (part, error) {
		got, err := c.s3.UploadPart(ctx, &s3.UploadPartInput{
			Bucket: &in.bucket, Key: &u.Key, UploadId: &u.ID, PartNumber: &number, Body: next(), ContentLength: new(b.Size()), ChecksumCRC64NVME: sums.crc, ContentMD5: sums.md5,
		})
		if err != nil {
			return part{}, err
		}
		return part{number, bare(got.ETag), aws.ToString(sums.crc)}, nil
	})
}

// join makes the object of an upload from its parts, and returns its ETag.
func (c *Client) join(ctx context.Context, in place, u *upload, when condition) (string, error) {
	var all types.CompletedMultipartUpload
	for _, number := range slices.Sorted(maps.Keys(u.parts)) {
		done := types.CompletedPart{PartNumber: &number, ETag: quoted(u.parts[number].ETag)}
		if u.Checksum == byCRC {
			done.ChecksumCRC64NVME = new(u.parts[number].CRC)
		}
		all.Parts = append(all.Parts, done)
	}
	return callSlow(ctx, c, "write", in.address(u.Key), func() (string, error) {
		got, err := c.s3.CompleteMultipartUpload(ctx, &s3.CompleteMultipartUploadInput{
			Bucket: &in.bucket, Key: &u.Key, UploadId: &u.ID, MultipartUpload: &all, IfMatch: when.match, IfNoneMatch: when.noneMatch,
		})
		if err != nil {
			return "", err
		} else if bare(got.ETag) == "" { // the answer began with 200, and was cut
			return "", io.ErrUnexpectedEOF
		}
		return bare(got.ETag), nil
	})
}

// isGone reports whether an upload can't be finished any more, so that all its parts must be sent again.
func isGone(err error) bool {
	return hasCode(err, "NoSuchUpload", "InvalidPart", "ConditionalRequestConflict")
}

// listParts returns the ETags of the parts that the server has.
func (c *Client) listParts(ctx context.Context, in place, u *upload) (map[int32]string, error) {
	all, ask := map[int32]string{}, &s3.ListPartsInput{Bucket: &in.bucket, Key: &u.Key, UploadId: &u.ID}
	for {
		page, err := call(ctx, c, "list the parts of", in.address(u.Key), func() (*s3.ListPartsOutput, error) { return c.s3.ListParts(ctx, ask) })
		if statusOf(err) == http.StatusNotFound {
			return map[int32]string{}, nil
		} else if err != nil {
			return nil, err
		}
		before := len(all)
		for _, p := range page.Parts {
			all[aws.ToInt32(p.PartNumber)] = bare(p.ETag)
		}
		if ask.PartNumberMarker = page.NextPartNumberMarker; !aws.ToBool(page.IsTruncated) || len(all) == before { // what is not listed is sent again
			return all, nil
		}
	}
}

// cancel ends an upload, and deletes its parts.
func (c *Client) cancel(ctx context.Context, in place, u *upload) error {
	_, err := call(ctx, c, "abort the upload of", in.address(u.Key), func() (*s3.AbortMultipartUploadOutput, error) {
		return c.s3.AbortMultipartUpload(ctx, &s3.AbortMultipartUploadInput{Bucket: &in.bucket, Key: &u.Key, UploadId: &u.ID})
	})
	if statusOf(err) == http.StatusNotFound {
		return nil
	}
	return err
}

// abort cancels the upload that the notes have for an entry, if any.
func (c *Client) abort(ctx context.Context, in place, n *notes, entry int) error {
	u := n.upload(entry)
	if u == nil {
		return nil
	} else if err := c.cancel(ctx, in, u); err != nil {
		return err
	}
	return n.add(note{Entry: entry, Closed: true})
}

// remove deletes an object. If it has an ETag, another object under its key stays. Servers ignore that condition or
// reject it, so the key is looked at just before.
func (c *Client) remove(ctx context.Context, in place, o object) error {
	ask := &s3.DeleteObjectInput{Bucket: &in.bucket, Key: &o.key}
	if o.etag != "" {
		if same, err := c.stillHas(ctx, place{in.bucket, o.key}, voucherOf(o)); err != nil || !same {
			return err
		}
		ask.IfMatch = quoted(o.etag)
	}
	_, err := call(ctx, c, "delete", in.address(o.key), func() (*s3.DeleteObjectOutput, error) {
		got, err := c.s3.DeleteObject(ctx, ask)
		if isRejection(err) && ask.IfMatch != nil {
			ask.IfMatch = nil
			return c.s3.DeleteObject(ctx, ask)
		}
		return got, err
	})
	if status := statusOf(err); status == http.StatusNotFound || status == http.StatusPreconditionFailed {
		return nil
	}
	return err
}
