package bucket

// An update must sometimes read a whole object that is in no package.

import (
	"context"
	"errors"

	"baton/internal/core/filesum"
)

// startsIn returns the offsets of the steps that make up a size.
func startsIn(size, step int64) (starts []int64) {
	for off := int64(0); off < size; off += step {
		starts = append(starts, off)
	}
	return starts
}

// withBytes reads up to length bytes of an object, once the other such reads leave memory for them.
func (d *deposit) withBytes(ctx context.Context, o object, off, length int64, use func([]byte) error) error {
	length = min(length, o.size-off)
	share := min(max(length, aheadBytes/atOnce), aheadBytes)
	if err := d.reading.Acquire(ctx, share); err != nil {
		return context.Cause(ctx)
	}
	defer d.reading.Release(share)
	data := make([]byte, length)
	if err := d.get(ctx, d.top, o, data, off); errors.Is(err, errChanged) {
		return errOtherWriter(d.top.address(o.key))
	} else if err != nil {
		return err
	}
	return use(data)
}

func (d *deposit) sumOf(ctx context.Context, o object) (filesum.Sum, error) {
	var parts filesum.Parts
	err := each(ctx, startsIn(o.size, chunkBytes), func(ctx context.Context, off int64) error {
		return d.withBytes(ctx, o, off, chunkBytes, func(data []byte) error {
			parts.Add(data, off)
			return nil
		})
	})
	if err != nil {
		return 0, err
	}
	return parts.Complete(ctx, nil, o.size) // it lacks nothing
}
