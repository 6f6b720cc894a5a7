package bucket

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"baton/internal/core/fault"
	"baton/internal/lab/kit/treetest"
)

func TestTheMetadataServiceIsAskedOnlyIfTheUserSaysSo(t *testing.T) {
	var asked atomic.Int32
	mock := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		asked.Add(1)
		if w.Header().Set("X-Aws-Ec2-Metadata-Token-Ttl-Seconds", "60"); strings.HasSuffix(r.URL.Path, "/role") {
			fmt.Fprint(w, `{"Code": "Success", "AccessKeyId": "mock", "SecretAccessKey": "s", "Token": "t", "Expiration": "2099-01-01T00:00:00Z"}`)
		} else {
			fmt.Fprint(w, "role")
		}
	}))
	defer mock.Close()
	useEnvironment(t, "AWS_EC2_METADATA_SERVICE_ENDPOINT="+mock.URL, "AWS_ENDPOINT_URL="+mock.URL, "AWS_DEFAULTS_MODE=auto")
	_, err := Connect(t.Context())
	if wantFailure(t, err, fault.Usage, "no keys", metadataVariable+"=false"); asked.Load() > 0 {
		t.Fatal("the service was asked")
	}
	t.Setenv(metadataVariable, "false")
	c, err := Connect(t.Context())
	treetest.Must(t, err)
	if keys, _ := c.keys.Retrieve(t.Context()); keys.AccessKeyID != "mock" {
		t.Errorf("the key is %q", keys.AccessKeyID)
	}
}

func TestAProfileGivesTheKeysAndTheServer(t *testing.T) {
	f, file := newFake(t, named("a")), filepath.Join(t.TempDir(), "config")
	treetest.Must(t, os.WriteFile(file, fmt.Appendf(nil, "[profile post]\naws_access_key_id=post\naws_secret_access_key=s\nregion=eu-west-2\nendpoint_url=%s\n", f.server), 0o600))
	useEnvironment(t, "AWS_CONFIG_FILE="+file, "AWS_PROFILE=post", metadataVariable+"=true")
	server := f.server
	var err error
	if f.Client, err = Connect(t.Context()); err != nil || f.server != server {
		t.Fatalf("the profile's server is not used: %v", err)
	}
	f.hook = func(_ http.ResponseWriter, r *http.Request) bool {
		if signed := r.Header.Get("Authorization"); !strings.Contains(signed, "Credential=post/") || !strings.Contains(signed, "/eu-west-2/") || strings.Contains(signed, "accept-encoding") {
			t.Errorf("a request is signed as %s", signed)
		}
		return false
	}
	_, err = f.scan(t)
	treetest.Must(t, err)
}

func TestARefusalSaysWhatToDo(t *testing.T) {
	for code, want := range map[string]struct {
		status int
		class  fault.Class
		hint   string
	}{
		"ExpiredToken":      {http.StatusBadRequest, fault.Later, "renew the keys"},
		"PermanentRedirect": {http.StatusMovedPermanently, fault.Local, "region is eu-north-1"},
		"AccessDenied":      {http.StatusForbidden, fault.Local, "check the keys"},
	} {
		f := newFake(t, nil)
		f.hook = func(w http.ResponseWriter, _ *http.Request) bool {
			w.Header().Set("X-Amz-Bucket-Region", "eu-north-1")
			w.WriteHeader(want.status)
			fmt.Fprintf(w, "<Error><Code>%s</Code></Error>", code)
			return true
		}
		_, err := f.scan(t)
		wantFailure(t, err, want.class, fmt.Sprint("the server answers ", want.status), want.hint)
	}
}

func TestAnAddressHasOneSpelling(t *testing.T) {
	for given, want := range map[string]string{"s3://b": "s3://b", "s3://b/": "s3://b", "s3://b/a b?#%41/": "s3://b/a b?#%41"} {
		if got, err := Clean(given); got != want || err != nil {
			t.Errorf("%s gives %s, %v", given, got, err)
		}
	}
	for _, given := range []string{"s3://", "s3:///a", "s3://id:hunter2@b/a", "s3://b//", "s3://b/a//c", "s3://b/../a"} {
		if _, err := Clean(given); !fault.Usage.Has(err) || strings.Contains(err.Error(), "hunter2") {
			t.Errorf("%s gives %v", given, err)
		}
	}
}
