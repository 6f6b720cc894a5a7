package bucket

// The server copies what an update must keep to one new prefix beside the package, under the paths that it had.

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"fmt"
	"io"
	"net/url"
	"slices"
	"strings"
	"sync"

	"github.com/aws/aws-sdk-go-v2/service/s3"

	"baton/internal/core/fault"
	"baton/internal/core/filesum"
	"baton/internal/core/listing"
	"baton/internal/core/printable"
	"baton/internal/files/dest"
	"baton/internal/system/progress"
)

const (
	// copyBytes is the most that the server copies for one request.
	copyBytes = 1 << 30
	// suffixLength is that of the random letters, after a dot, that a copy gets if its key is taken.
	suffixLength = 8
)

// oldPlace returns where the package's old objects go.
func (d *deposit) oldPlace() place { return d.out.child(d.notes.oldFiles).child(d.Listing.Name) }

// setAside returns once it has seen a copy of each object among the old files. An earlier run's note only says which
// copy that may be, since the user may have moved it back, or deleted it.
func (d *deposit) setAside(ctx context.Context, objects []object) error {
	if len(objects) == 0 {
		return nil
	}
	if d.notes.oldFiles == "" {
		if err := d.notes.keep(note{OldFiles: new("baton-old-files-" + rand.Text()[:8])}); err != nil {
			return err
		}
	}
	taken, err := d.listWithTop(ctx, d.oldPlace())
	if err != nil {
		return err
	}
	objects = slices.DeleteFunc(objects, func(o object) bool {
		a, noted := d.notes.asides[o.key]
		return noted && a.Object.covers(o) && taken[a.CopyKey].exists() && a.Copy.covers(taken[a.CopyKey])
	})
	if len(objects) == 0 {
		return nil
	}
	progress.From(ctx).Warn(printable.Text(d.out.child(d.notes.oldFiles).String()) + ": " + dest.OldFilesKept)
	err = each(ctx, objects, func(ctx context.Context, o object) error {
		to := d.oldPlace().key + strings.TrimPrefix(o.key, d.top.key)
		if taken[to].exists() { // nothing there is ever overwritten
			to += "." + rand.Text()[:suffixLength]
		}
		made, err := d.copy(ctx, o, to)
		if err != nil {
			return err
		}
		return d.notes.add(note{SetAside: &aside{o.key, voucherOf(o), to, voucherOf(made)}})
	})
	return cmp.Or(err, fault.Local.Wrap(d.notes.file.Sync()))
}

// copy returns a copy of an object. Servers ignore a copy's condition, or compare it with another ETag than they show,
// so the object is looked at afterwards. SeaweedFS copies the former bytes of a file that was edited in place. So the
// copy of what baton has not written is compared, and if need be the bytes pass through this computer.
func (d *deposit) copy(ctx context.Context, o object, to string) (object, error) {
	sumOfObject := sync.OnceValues(func() (filesum.Sum, error) { return d.sumOf(ctx, o) })
	for _, way := range []func(context.Context, object, string) error{d.copyOnServer, d.copyThroughHere} {
		if err := way(ctx, o, to); err != nil && !isGone(err) { // as after a join whose answer was lost
			return object{}, err
		}
		made, _, err := d.head(ctx, place{d.top.bucket, to})
		right := made.exists() && made.size == o.size
		if right && !d.isOwn(o) {
			wanted, unread := sumOfObject()
			got, failed := d.sumOf(ctx, made)
			right, err = got == wanted, cmp.Or(unread, failed)
		}
		if err != nil {
			return object{}, err
		} else if same, err := d.stillHas(ctx, place{d.top.bucket, o.key}, voucherOf(o)); err != nil || !same {
			return object{}, cmp.Or(err, errOtherWriter(d.top.address(o.key)))
		} else if right {
			return made, nil
		} else if o.size == 0 {
			break
		}
	}
	return object{}, fault.Local.Errorf("the server has made no copy of %s, so it was left as it is", printable.Text(d.top.address(o.key)))
}

func (d *deposit) copyOnServer(ctx context.Context, o object, to string) error {
	from := strings.ReplaceAll((&url.URL{Path: d.top.bucket + "/" + o.key}).EscapedPath(), "+", "%2B")
	if o.size <= d.copyBytes {
		_, err := callCopy(ctx, d.Client, d.top.address(o.key), o.size, func(ctx context.Context, patiently func(*s3.Options)) (*s3.CopyObjectOutput, error) {
			return d.s3.CopyObject(ctx, &s3.CopyObjectInput{Bucket: &d.top.bucket, Key: &to, CopySource: &from}, patiently)
		})
		return err
	}
	u := &upload{Key: to, PartBytes: max(d.copyBytes, partBytes(o.size))}
	return d.copyInParts(ctx, o, u, func(ctx context.Context, number int32, off int64) (part, error) {
		return callCopy(ctx, d.Client, d.top.address(o.key), u.PartBytes, func(ctx context.Context, patiently func(*s3.Options)) (part, error) {
			got, err := d.s3.UploadPartCopy(ctx, &s3.UploadPartCopyInput{
				Bucket: &d.top.bucket, Key: &to, UploadId: &u.ID, PartNumber: &number, CopySource: &from,
				CopySourceRange: new(fmt.Sprintf("bytes=%d-%d", off, min(off+u.PartBytes, o.size)-1)),
			}, patiently)
			if err != nil || got.CopyPartResult == nil {
				return part{}, cmp.Or(err, io.ErrUnexpectedEOF)
			}
			return part{Number: number, ETag: bare(got.CopyPartResult.ETag)}, nil
		})
	})
}

func (d *deposit) copyThroughHere(ctx context.Context, o object, to string) error {
	u := &upload{Key: to, PartBytes: partBytes(o.size)}
	return d.copyInParts(ctx, o, u, func(ctx context.Context, number int32, off int64) (sent part, err error) {
		err = d.withBytes(ctx, o, off, u.PartBytes, func(data []byte) (err error) {
			sums, _ := byMD5.of(bytes.NewReader(data)) // a hash takes every write
			sent, err = d.sendPart(ctx, d.top, u, number, bytes.NewReader(data), sums)
			return err
		})
		return sent, err
	})
}

// copyEntry stands for the upload of a copy in the notes. One is made at a time.
const copyEntry = listing.MaxEntries

func (d *deposit) copyInParts(ctx context.Context, o object, u *upload, makePart func(_ context.Context, number int32, off int64) (part, error)) error {
	d.beginning.Lock()
	defer d.beginning.Unlock()
	if err := d.begin(ctx, d.top, u, nil); err != nil {
		return err
	} else if err := d.notes.keep(note{Entry: copyEntry, Upload: u}); err != nil {
		return err
	}
	err := each(ctx, startsIn(o.size, u.PartBytes), func(ctx context.Context, off int64) error {
		made, err := makePart(ctx, int32(off/u.PartBytes)+1, off)
		if err != nil {
			return err
		}
		return d.notes.add(note{Entry: copyEntry, Part: &made})
	})
	if err == nil {
		_, err = d.join(ctx, d.top, u, condition{})
	}
	return cmp.Or(err, d.abort(ctx, d.top, d.notes, copyEntry))
}

// endUpdate lets a later update have old files of its own. The rest of a package may still need those of a part.
func (d *deposit) endUpdate() error {
	if d.notes.oldFiles == "" {
		return nil
	} else if d.oldFiles = d.out.child(d.notes.oldFiles).String(); !d.Only.All() {
		return nil
	}
	return d.notes.add(note{OldFiles: new("")})
}
