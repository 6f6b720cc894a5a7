package buckets

import (
	"cmp"
	"context"
	"os"
	"path/filepath"

	"baton/internal/core/delivery"
	"baton/internal/files/bucket"
	"baton/internal/files/dest"
	"baton/internal/files/endpoint"
	"baton/internal/files/objectstore"
	"baton/internal/files/source"
)

// copyVariable has the test program copy its first argument to its second, with no relay and no encryption. That is
// the bucket's part of a transfer, and the same work as rclone's.
const copyVariable = "BATON_TEST_COPY"

func copyPackage(ctx context.Context, from, to string) error {
	client, err := bucket.Connect(ctx)
	if err != nil {
		return err
	} else if objectstore.IsAddress(to) {
		return copyIntoBucket(ctx, client, from, to)
	}
	objects, err := client.Scan(ctx, ctx, from, source.Options{})
	if err != nil {
		return err
	}
	file, err := os.Create(to)
	if err != nil {
		return err
	}
	return cmp.Or(pour(objects, func(p []byte, _ int64) error { _, err := file.Write(p); return err }), file.Close())
}

func copyIntoBucket(ctx context.Context, client *bucket.Client, from, to string) error {
	files, err := source.Scan(ctx, from, source.Options{})
	if err != nil {
		return err
	}
	store := bucket.Store{Client: client, Notes: func(delivery.ID) string { return filepath.Dir(from) }}
	deposit, err := store.Open(ctx, objectstore.Order{Version: dest.Version{Listing: files.Listing()}, Out: to})
	if err != nil {
		return err
	}
	defer deposit.Close()
	if err := cmp.Or(deposit.Settle(ctx, nil), pour(files, deposit.WriteAt)); err != nil {
		return err
	}
	_, err = deposit.Commit(ctx, nil) // both servers check a checksum, so nothing is read back
	return err
}

func pour(from endpoint.Source, write func(p []byte, off int64) error) error {
	piece := make([]byte, mib)
	for off, size := int64(0), from.Listing().ContentBytes(); off < size; off += mib {
		p := piece[:min(mib, size-off)]
		if err := from.ReadAt(p, off); err != nil {
			return err
		} else if err := write(p, off); err != nil {
			return err
		}
	}
	return nil
}
