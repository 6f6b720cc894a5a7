// Package bucket reads a package from an S3 bucket, and stores one there. It is the only package that uses AWS's SDK.
//
// [Client.Scan] lists a source (source.go), whose reads are pinned to the listed ETags (reader.go). [Store.Open]
// judges a destination (deposit.go, consent.go, probe.go). Pieces gather in the spool (spool.go) until they make an
// object or a part, which upload.go sends. notes.go keeps the ETags that came back, and commit.go compares them with
// a last listing. docs/design/buckets.md has the rules.
package bucket

import (
	"path"
	"regexp"
	"slices"
	"strings"

	"baton/internal/core/fault"
	"baton/internal/core/printable"
	"baton/internal/files/objectstore"
)

// A place is a key or a prefix in a bucket.
type place struct {
	bucket string
	key    string // with no slash at its end; "" is the whole bucket
}

var bucketName = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]*$`)

// parse does not use package url, since ?, # and % are plain in a key.
func parse(address string) (place, error) {
	name, key, _ := strings.Cut(strings.TrimPrefix(address, objectstore.Scheme), "/")
	if !bucketName.MatchString(name) { // the error does not repeat it, since it may hold a secret key
		return place{}, fault.WithHint(fault.Usage.Errorf("no bucket's name follows s3://"),
			"write s3://BUCKET/PREFIX; the keys and the server come from AWS's variables or profiles")
	}
	if key != "" && !isPlain(strings.TrimSuffix(key, "/")) {
		return place{}, fault.Usage.Errorf("%s has //, . or .. in its prefix, which servers read in different ways", printable.Text(address))
	}
	return place{name, strings.TrimSuffix(key, "/")}, nil
}

// Clean returns an address in its one spelling, or says what is wrong with it.
func Clean(address string) (string, error) {
	p, err := parse(address)
	return p.String(), err
}

// isPlain reports whether every name on a path could be that of a file.
func isPlain(path string) bool {
	return !slices.ContainsFunc(strings.Split(path, "/"), func(name string) bool { return name == "" || name == "." || name == ".." })
}

func (p place) String() string { return strings.TrimSuffix(p.address(p.key), "/") }

// address returns that of a whole key in p's bucket.
func (p place) address(key string) string { return objectstore.Scheme + p.bucket + "/" + key }

func (p place) name() string { return path.Base(p.bucket + "/" + p.key) }

// prefix begins the keys below p. Its slash keeps reel1 from taking reel10 too.
func (p place) prefix() string {
	if p.key == "" {
		return ""
	}
	return p.key + "/"
}

func (p place) child(inner string) place { return place{p.bucket, p.prefix() + inner} }
