package bucket

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"time"

	awsmiddleware "github.com/aws/aws-sdk-go-v2/aws/middleware"
	"github.com/aws/aws-sdk-go-v2/service/s3"

	"baton/internal/core/fault"
	"baton/internal/core/listing"
	"baton/internal/core/printable"
	"baton/internal/files/objectstore"
)

// tokenName is the metadata by which a write knows its own object, if its answer was lost. The value is random.
const tokenName = "baton-write"

// damagedTries is how often a body is sent that arrives with a wrong checksum.
const damagedTries = 5

func (d *deposit) metadata(entry int, token string) map[string]string {
	all := map[string]string{tokenName: token}
	if e := d.Listing.Entries[entry]; e.Kind == listing.File && e.ModTime > 0 {
		all["mtime"] = fmt.Sprintf("%d.%09d", e.ModTime/1e9, e.ModTime%1e9) // as rclone reads it
	}
	return all
}

// send uploads a full unit, and makes its object if that was the last.
func (d *deposit) send(ctx context.Context, u *unit) error {
	sums, err := d.facts.checksum.of(u)
	for try := 1; err == nil; try++ {
		if u.size == d.Listing.Entries[u.entry].Size {
			err = d.put(ctx, u.entry, u, sums)
		} else {
			err = d.putPart(ctx, u, sums)
		}
		if try == damagedTries || !hasCode(err, "BadDigest", "XAmzContentChecksumMismatch") {
			break
		}
		err = nil
	}
	return err
}

func (d *deposit) put(ctx context.Context, entry int, b body, sums headers) error {
	key, token, next := d.key(entry), rand.Text(), tries(ctx, b)
	return d.publish(ctx, entry, token, !d.facts.conditions, func(when condition) (voucher, error) {
		return call(ctx, d.Client, "write", d.top.address(key), func() (voucher, error) {
			began := time.Now()
			got, err := d.s3.PutObject(ctx, &s3.PutObjectInput{
				Bucket: &d.top.bucket, Key: &key, Body: next(), ContentLength: new(b.Size()), Metadata: d.metadata(entry, token),
				ChecksumCRC64NVME: sums.crc, ContentMD5: sums.md5, IfMatch: when.match, IfNoneMatch: when.noneMatch,
			})
			if hasCode(err, "ConditionalRequestConflict") { // the repeat shows who has won
				return voucher{}, errRace
			} else if err != nil {
				return voucher{}, err
			}
			written := voucher{ETag: bare(got.ETag), Size: b.Size()}
			if answered, dated := awsmiddleware.GetServerTime(got.ResultMetadata); dated {
				written = written.during(answered.Add(-time.Since(began)), answered)
			}
			return written, nil
		})
	})
}

var errRace = errors.New("another request is writing to that key")

// publish has write give an entry's object its key, in place of what was found there and of nothing else. It counts on
// the server for that only if the key was free and lookFirst is not set, since a condition knows only the ETag.
func (d *deposit) publish(ctx context.Context, entry int, token string, lookFirst bool, write func(condition) (voucher, error)) error {
	at := place{d.top.bucket, d.key(entry)}
	d.mu.Lock()
	old := d.targets[entry].there
	d.mu.Unlock()
	if lookFirst || old.ETag != "" {
		if same, err := d.stillHas(ctx, at, old); err != nil {
			return err
		} else if !same {
			return errOtherWriter(at.address(at.key))
		}
	}
	var when condition
	if d.facts.conditions {
		when = replacing(old.ETag)
	}
	written, err := write(when)
	refused := statusOf(err) == http.StatusPreconditionFailed || hasCode(err, "NoSuchKey", "PreconditionFailed")
	if refused || isGone(err) || err == nil && written.ETag == "" { // an earlier try may have succeeded
		if own, failed := d.ownObject(ctx, entry, token); failed != nil {
			return failed
		} else if own.exists() {
			written, err = voucherOf(own), nil
		} else if !isGone(err) {
			return errOtherWriter(at.address(at.key))
		}
	} else if err == nil && written.To == 0 { // the answer does not say what time the object has
		var now object
		now, _, err = d.head(ctx, at)
		written = written.during(time.Unix(0, now.time), time.Unix(0, now.time))
	}
	if err != nil {
		return err
	}
	return d.wrote(entry, written)
}

// ownObject returns an entry's object if the write with that token has made it. Any empty one will do for an entry
// with no bytes, since some servers keep no metadata for a folder.
func (d *deposit) ownObject(ctx context.Context, entry int, token string) (object, error) {
	now, facts, err := d.head(ctx, place{d.top.bucket, d.key(entry)})
	if err != nil || now.size != d.Listing.Entries[entry].Size || now.size > 0 && facts.Metadata[tokenName] != token {
		return object{}, err
	}
	return now, nil
}

// wrote counts an object as saved, but notes it only if the server has checked its bytes. See [deposit.readBack].
func (d *deposit) wrote(entry int, v voucher) error {
	if v.Own = true; d.facts.checksum != noChecksum || d.Listing.Entries[entry].Size == 0 {
		return d.save(entry, v)
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	d.targets[entry] = target{state: objectstore.Saved, there: v, unread: true}
	return nil
}

func errOtherWriter(address string) error {
	return fault.WithHint(fault.Local.Errorf("another program has changed %s meanwhile, and it was left as it is", printable.Text(address)), otherWritersHint)
}

const otherWritersHint = "keep other programs away from that prefix, and run the same command again"

// uploadOf returns the open upload of an entry, which it begins if need be. It is on disk before any part is billed.
func (d *deposit) uploadOf(ctx context.Context, entry int) (*upload, error) {
	d.beginning.Lock()
	defer d.beginning.Unlock()
	if u := d.notes.upload(entry); u != nil {
		return u, nil
	}
	u := &upload{Key: d.key(entry), Token: rand.Text(), PartBytes: partBytes(d.Listing.Entries[entry].Size), Checksum: d.facts.checksum}
	if err := d.begin(ctx, d.top, u, d.metadata(entry, u.Token)); err != nil {
		return nil, err
	}
	return u, d.notes.keep(note{Entry: entry, Upload: u})
}

// putPart leaves an object missing if its upload has vanished. The commit then asks for its bytes again.
func (d *deposit) putPart(ctx context.Context, unit *unit, sums headers) error {
	u, err := d.uploadOf(ctx, unit.entry)
	if err != nil {
		return err
	}
	sent, err := d.sendPart(ctx, d.top, u, unit.part, unit, sums)
	if isGone(err) {
		return nil
	} else if err != nil {
		return err
	} else if err := d.notes.add(note{Entry: unit.entry, Part: &sent}); err != nil {
		return err
	}
	return d.finish(ctx, unit.entry, u)
}

// finish makes the object of an upload that has all its parts.
func (d *deposit) finish(ctx context.Context, entry int, u *upload) error {
	d.notes.mu.Lock()
	due := !u.joining && int64(len(u.parts))*u.PartBytes >= d.Listing.Entries[entry].Size
	u.joining = u.joining || due
	if d.notes.mu.Unlock(); !due {
		return nil
	}
	// Some servers take conditions on a put, and not here.
	err := d.publish(ctx, entry, u.Token, true, func(when condition) (voucher, error) {
		etag, err := d.join(ctx, d.top, u, when)
		return voucher{ETag: etag, Size: d.Listing.Entries[entry].Size}, err
	})
	if isGone(err) {
		return nil
	} else if err != nil {
		return err
	}
	return d.notes.add(note{Entry: entry, Closed: true})
}

// resume keeps those parts of an earlier run's upload that the server still has.
func (d *deposit) resume(ctx context.Context, entry int) error {
	u := d.notes.upload(entry)
	if entry >= len(d.targets) || u.Key != d.key(entry) || u.PartBytes != partBytes(d.Listing.Entries[entry].Size) {
		return d.abort(ctx, d.top, d.notes, entry)
	} else if !d.Only.Has(entry) {
		return nil
	}
	if err := d.probeOnce(ctx); err != nil {
		return err
	}
	listed, err := d.listParts(ctx, d.top, u)
	if err != nil {
		return err
	}
	d.notes.mu.Lock()
	maps.DeleteFunc(u.parts, func(number int32, p part) bool { return listed[number] != p.ETag })
	useless := len(u.parts) == 0 || u.Checksum != d.facts.checksum // some servers list no parts for an upload that is gone
	if d.notes.mu.Unlock(); useless {
		return d.abort(ctx, d.top, d.notes, entry)
	}
	return nil
}
