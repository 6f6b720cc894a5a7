package disk_test

import (
	"os"
	"strings"
	"testing"

	"baton/internal/core/fault"
	"baton/internal/system/disk"
)

func TestAURLIsNoPath(t *testing.T) {
	for _, url := range []string{"s3://bucket", "S3://bucket/../x", " gs://b", "smb://ann:hunter2@nas/in", "file:///tmp", "git+ssh://h/p", "s3://"} {
		if _, err := disk.ResolveParents(url); !fault.Usage.Has(err) || strings.Contains(err.Error(), "hunter2") {
			t.Errorf("%s: %v", url, err)
		}
	}
	for _, path := range []string{"", "./s3:", "./s3://bucket", "//nas/in", "take 1: final", `C:\in`} {
		if got, err := disk.ResolveParents(path); got != path || err != nil {
			t.Errorf("%s became %s, %v", path, got, err)
		}
	}
}

func TestANearMissOfABucketOrOfHomeMakesNoFolder(t *testing.T) {
	t.Chdir(t.TempDir())
	for path, refused := range map[string]bool{"s3:ingest/in": true, "S3:/ingest": true, "~/in": true, "~": true, "./s3:ingest": false, "~in": false, "in/~": false} {
		if err := disk.RefuseURL(path); (err != nil) != refused {
			t.Errorf("%q gives %v", path, err)
		}
	}
	if err := os.Mkdir("~", 0o755); err != nil || disk.RefuseURL("~/in") != nil {
		t.Errorf("a folder that is there is refused, or %v", err)
	}
}
