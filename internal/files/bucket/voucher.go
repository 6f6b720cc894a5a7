package bucket

import (
	"context"
	"time"
)

// A voucher knows one object again. An ETag alone does not: some servers keep it when a file is edited past S3, and
// some have one for all objects. The zero value covers only a free key.
type voucher struct {
	ETag string `json:"saved,omitempty"`
	Size int64  `json:"size,omitempty"`
	// From and To bound the object's time, in seconds since 1970. They are equal once a listing has shown it.
	From int64 `json:"from,omitempty"`
	To   int64 `json:"to,omitempty"`
	// Own says that baton has written the object, and has not just read it.
	Own bool `json:"own,omitempty"`
}

func voucherOf(o object) voucher {
	at := o.time / int64(time.Second)
	return voucher{ETag: o.etag, Size: o.size, From: at, To: at}
}

// during returns v for an object that was written between two times of the server's, which rounds them either way.
func (v voucher) during(from, to time.Time) voucher {
	v.From, v.To = from.Unix()-1, to.Unix()+1
	return v
}

func (v voucher) covers(o object) bool { return v.includes(voucherOf(o)) }

func (v voucher) includes(now voucher) bool {
	return now.ETag == v.ETag && now.Size == v.Size && (v.Size == 0 || v.From <= now.From && now.To <= v.To)
}

// stillHas reports whether what is at a key now is what v covers.
func (c *Client) stillHas(ctx context.Context, at place, v voucher) (bool, error) {
	now, _, err := c.head(ctx, at)
	if err == nil && !v.covers(now) && now.etag == v.ETag && now.size == v.Size { // a header may round the time otherwise than a listing
		now, err = c.listOne(ctx, at)
	}
	return err == nil && v.covers(now), err
}
