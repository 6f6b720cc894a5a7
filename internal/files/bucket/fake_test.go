package bucket

import (
	"bytes"
	"crypto/md5"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"net/url"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"baton/internal/core/fault"
	"baton/internal/lab/kit/treetest"
)

// A fake is a bucket called b, for what the real servers in internal/e2e/buckets can't be made to do. It checks no
// checksum and no condition of a write.
type fake struct {
	*Client
	read atomic.Int64
	hook func(http.ResponseWriter, *http.Request) (answered bool)

	mu      sync.Mutex
	objects map[string][]byte
	etags   map[string]string
	times   map[string]time.Time
	classes map[string]string
	parts   map[int][]byte
}

// useEnvironment clears all that could lead the SDK anywhere else.
func useEnvironment(t *testing.T, variables ...string) {
	for _, variable := range os.Environ() {
		if name, _, _ := strings.Cut(variable, "="); strings.HasPrefix(name, "AWS_") || strings.HasSuffix(strings.ToUpper(name), "_PROXY") {
			t.Setenv(name, "")
		}
	}
	for _, variable := range append([]string{"AWS_CONFIG_FILE=" + os.DevNull, "AWS_SHARED_CREDENTIALS_FILE=" + os.DevNull}, variables...) {
		name, value, _ := strings.Cut(variable, "=")
		t.Setenv(name, value)
	}
}

func newFake(t *testing.T, objects map[string][]byte) *fake {
	f := &fake{objects: map[string][]byte{}, etags: map[string]string{}, times: map[string]time.Time{}, classes: map[string]string{}, parts: map[int][]byte{}}
	for key, data := range objects {
		f.put(key, data)
	}
	server := httptest.NewServer(f)
	t.Cleanup(server.Close)
	useEnvironment(t, "AWS_ENDPOINT_URL="+server.URL, "AWS_ACCESS_KEY_ID=id", "AWS_SECRET_ACCESS_KEY=secret", metadataVariable+"=true")
	var err error
	f.Client, err = Connect(t.Context())
	treetest.Must(t, err)
	return f
}

func (f *fake) put(key string, data []byte) string {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.objects[key], f.etags[key] = data, fmt.Sprintf(`"%x"`, md5.Sum(data))
	f.times[key] = time.Now().UTC()
	return f.etags[key]
}

// edit changes an object a minute after it was written, and leaves its ETag.
func (f *fake) edit(key string, data []byte) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.objects[key], f.times[key] = data, f.times[key].Add(time.Minute)
}

func (f *fake) timeOf(key string) time.Time {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.times[key]
}

func (f *fake) get(key string) (data []byte, etag string) {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.objects[key], f.etags[key]
}

type counted struct {
	io.ReadSeeker
	bytes *atomic.Int64
}

func (c counted) Read(p []byte) (int, error) {
	n, err := c.ReadSeeker.Read(p)
	c.bytes.Add(int64(n))
	return n, err
}

func (f *fake) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	if f.hook != nil && f.hook(w, r) {
		return
	}
	key, query := strings.TrimPrefix(r.URL.Path, "/b/"), r.URL.Query()
	data, etag := f.get(key)
	body, _ := io.ReadAll(r.Body)
	switch {
	case query.Has("list-type"):
		f.list(w, query)
	case query.Has("uploads"):
		fmt.Fprint(w, "<R><UploadId>1</UploadId></R>")
	case query.Has("uploadId"):
		f.servePart(w, r, key, body)
	case r.Header.Get("X-Amz-Copy-Source") != "":
		data, _ = f.get(strings.TrimPrefix(r.Header.Get("X-Amz-Copy-Source"), "b/"))
		fmt.Fprintf(w, "<CopyObjectResult><ETag>%s</ETag></CopyObjectResult>", f.put(key, data))
	case r.Method == http.MethodPut:
		w.Header().Set("ETag", f.put(key, body))
	case r.Method == http.MethodDelete:
		f.mu.Lock()
		defer f.mu.Unlock()
		delete(f.objects, key)
		delete(f.etags, key)
	case etag == "":
		w.WriteHeader(http.StatusNotFound)
	default:
		w.Header().Set("ETag", etag)
		w.Header().Set("Content-Type", "application/octet-stream")
		http.ServeContent(w, r, "", f.timeOf(key), counted{bytes.NewReader(data), &f.read})
	}
}

// servePart has one upload at a time.
func (f *fake) servePart(w http.ResponseWriter, r *http.Request, key string, body []byte) {
	f.mu.Lock()
	if number, _ := strconv.Atoi(r.URL.Query().Get("partNumber")); r.Method == http.MethodPut {
		defer f.mu.Unlock()
		if from := r.Header.Get("X-Amz-Copy-Source"); from != "" {
			var first, last int
			_, _ = fmt.Sscanf(r.Header.Get("X-Amz-Copy-Source-Range"), "bytes=%d-%d", &first, &last)
			body = f.objects[strings.TrimPrefix(from, "b/")][first : last+1]
			defer fmt.Fprint(w, "<CopyPartResult><ETag>part</ETag></CopyPartResult>")
		}
		f.parts[number] = body
		w.Header().Set("ETag", "part")
		return
	}
	var whole []byte
	for number := range len(f.parts) {
		whole = append(whole, f.parts[number+1]...)
	}
	clear(f.parts)
	if f.mu.Unlock(); r.Method == http.MethodPost {
		fmt.Fprintf(w, "<R><ETag>%s</ETag></R>", f.put(key, whole))
	}
}

// list gives pages of two keys, in falling order.
func (f *fake) list(w io.Writer, query url.Values) {
	f.mu.Lock()
	defer f.mu.Unlock()
	keys := slices.DeleteFunc(slices.Sorted(maps.Keys(f.objects)), func(key string) bool { return !strings.HasPrefix(key, query.Get("prefix")) })
	slices.Reverse(keys)
	from, _ := strconv.Atoi(query.Get("continuation-token"))
	fmt.Fprintf(w, "<ListBucketResult><EncodingType>url</EncodingType><IsTruncated>%t</IsTruncated><NextContinuationToken>%d</NextContinuationToken>", from+2 < len(keys), from+2)
	for _, key := range keys[from:min(from+2, len(keys))] {
		fmt.Fprintf(w, "<Contents><Key>%s</Key><ETag>%s</ETag><Size>%d</Size><StorageClass>%s</StorageClass><LastModified>%s</LastModified></Contents>",
			url.QueryEscape(key), f.etags[key], len(f.objects[key]), f.classes[key], f.times[key].Format(time.RFC3339))
	}
	fmt.Fprint(w, "</ListBucketResult>")
}

func random(size int) []byte {
	data := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{byte(size)}).Read(data)
	return data
}

func wantFailure(t *testing.T, err error, class fault.Class, phrases ...string) {
	t.Helper()
	if !class.Has(err) {
		t.Fatalf("got %v, want an error of class %d", err, class)
	}
	for _, phrase := range phrases {
		if !strings.Contains(err.Error()+"\n"+fault.Hint(err), phrase) {
			t.Errorf("%q is not in: %v", phrase, err)
		}
	}
}
