//go:build js

package main

import (
	"context"
	"strings"
	"syscall/js"

	"baton/internal/browser/save"
	"baton/internal/core/fault"
	"baton/internal/core/listing"
)

// These implement the interfaces of package save with the classes of the same names in places.js.
type (
	folder    struct{ js js.Value }
	draft     struct{ js js.Value }
	downloads struct{ js js.Value }
	stream    struct{ js js.Value }
	file      struct{ js js.Value }
)

func (f folder) Name() string { return f.js.Get("root").Get("name").String() }

func (f folder) List(path string) ([]string, error) {
	joined, err := do(f.js, "list", path)
	if err != nil {
		return nil, err
	}
	return strings.FieldsFunc(joined.String(), func(r rune) bool { return r == '/' }), nil
}

func (f folder) Allows(name string) (bool, error) {
	allowed, err := do(f.js, "allows", name)
	return allowed.Truthy(), err
}

func (f folder) Stat(path string) (listing.Kind, int64, error) {
	size, err := do(f.js, "size", path)
	if err != nil {
		return 0, 0, err
	} else if size.IsNull() {
		return listing.Folder, 0, nil
	}
	return listing.File, int64(size.Float()), nil
}

func (f folder) Make(path string, kind listing.Kind) error {
	_, err := do(f.js, "make", path, kind == listing.Folder)
	return err
}

func (f folder) Draft(path string) (save.Draft, error) {
	made, err := do(f.js, "draft", path)
	if err != nil {
		return nil, err
	}
	return draft{made}, nil
}

func (f folder) ReadAt(path string, p []byte, off int64) error {
	return withBytes(context.Background(), f.js, "read", p, off, path)
}

func (f folder) Remove(path string) error {
	_, err := do(f.js, "remove", path)
	return err
}

func (d draft) WriteAt(p []byte, off int64) error {
	return withBytes(context.Background(), d.js, "write", p, off)
}

func (d draft) Close() error {
	_, err := do(d.js, "close")
	return err
}

func (d draft) Abort() { _, _ = do(d.js, "abort") } // the browser drops it with the tab at the latest

func (d downloads) Begin(ctx context.Context, name string, size int64) (save.Stream, error) {
	begun, err := call(ctx, d.js, "begin", name, size)
	return stream{begun}, err
}

func (d downloads) AskFor(ctx context.Context, complaint error) (save.File, error) {
	var message, hint string
	if complaint != nil {
		message, hint = complaint.Error(), fault.Hint(complaint)
	}
	shown, err := call(ctx, d.js, "askFor", message, hint)
	return file{shown}, err
}

func (s stream) Write(ctx context.Context, p []byte) error { return withBytes(ctx, s.js, "write", p) }

func (s stream) Close(ctx context.Context) error {
	_, err := call(ctx, s.js, "close")
	return err
}

func (s stream) Abort() { s.js.Call("abort") }

func (f file) Name() string { return f.js.Get("name").String() }
func (f file) Size() int64  { return int64(f.js.Get("size").Float()) }

func (f file) ReadAt(p []byte, off int64) error {
	return withBytes(context.Background(), f.js, "read", p, off)
}
