package bucket

import (
	"crypto/md5" //nolint:gosec // it finds damage on the way, and some servers check nothing else
	"encoding/base64"
	"hash"
	"io"

	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/minio/crc64nvme"
)

// A checksum is a header by which a server checks a body. The values are stored.
type checksum string

const (
	noChecksum checksum = ""
	byCRC      checksum = "crc64nvme"
	byMD5      checksum = "md5"
)

// checksums are in the order of their speed.
var checksums = []checksum{byCRC, byMD5}

// headers are the values of a request's checksums, or nil.
type headers struct{ crc, md5 *string }

func (c checksum) of(body io.WriterTo) (h headers, _ error) {
	var sum hash.Hash
	var value **string
	switch c {
	case byCRC:
		sum, value = crc64nvme.New(), &h.crc
	case byMD5:
		sum, value = md5.New(), &h.md5 //nolint:gosec // see the import
	default:
		_, err := body.WriteTo(io.Discard) // which may find it spoiled
		return h, err
	}
	_, err := body.WriteTo(sum)
	*value = new(base64.StdEncoding.EncodeToString(sum.Sum(nil)))
	return h, err
}

// announced returns what the start of an upload in parts must say.
func (c checksum) announced() (types.ChecksumAlgorithm, types.ChecksumType) {
	if c != byCRC {
		return "", ""
	}
	return types.ChecksumAlgorithmCrc64nvme, types.ChecksumTypeFullObject
}
