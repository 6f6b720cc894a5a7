package s3test

import (
	"bytes"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"log"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	"github.com/aws/aws-sdk-go-v2/service/s3"

	ct "baton/internal/lab/kit/clustertest"
)

// A Bucket is a test's own. Its methods call the server directly, and the program under test calls it through a proxy.
type Bucket struct {
	Name, URL string
	// Read and Written count the bytes of the bodies of objects and parts that pass the proxy.
	Read, Written atomic.Int64

	t       testing.TB
	s3      *s3.Client
	filer   string
	hook    atomic.Pointer[Hook]
	uploads sync.Map // the key of each upload that has got a part, by its id
	callers sync.Map // the address of each open connection to the proxy
}

// A Hook takes a request in place of the proxy. server passes it on.
type Hook func(w http.ResponseWriter, r *http.Request, server http.Handler)

// NewBucket skips the test if the server is not installed, or fails it in CI.
func (s *Server) NewBucket(t testing.TB) *Bucket {
	t.Helper()
	ct.NeedPrograms(t, s.Program)
	addr := ct.Must(s.Addr())(t)
	b := &Bucket{Name: strings.ToLower(rand.Text()[:12]), t: t, s3: clientOf(addr), filer: s.filer}
	ct.Must(b.s3.CreateBucket(t.Context(), &s3.CreateBucketInput{Bucket: &b.Name}))(t)
	lines := &http.Transport{MaxIdleConnsPerHost: 256, DisableCompression: true}
	server := &httputil.ReverseProxy{
		Transport: lines, ErrorLog: log.New(io.Discard, "", 0),
		Rewrite: func(r *httputil.ProxyRequest) {
			r.Out.URL.Scheme, r.Out.URL.Host, r.Out.URL.RawQuery = "http", addr, r.In.URL.RawQuery
			r.Out.Header.Del("Expect")
			r.Out = r.Out.WithContext(t.Context()) // the server goes on without its caller, and [Bucket.AwaitQuiet] must see that end
		},
		ModifyResponse: b.count,
	}
	proxy := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if hook := b.hook.Load(); hook != nil && *hook != nil {
			(*hook)(w, r, server)
		} else {
			server.ServeHTTP(w, r)
		}
	}))
	proxy.Config.ConnState = func(conn net.Conn, state http.ConnState) {
		if caller := conn.RemoteAddr().String(); state == http.StateClosed {
			b.callers.Delete(caller)
		} else {
			b.callers.Store(caller, nil)
		}
	}
	proxy.Start()
	t.Cleanup(func() {
		proxy.CloseClientConnections()
		proxy.Close()
		lines.CloseIdleConnections()
	})
	b.URL = proxy.URL
	return b
}

func (b *Bucket) count(answer *http.Response) error {
	switch r := answer.Request; {
	case answer.StatusCode >= http.StatusMultipleChoices:
	case r.Method == http.MethodGet && r.Header.Get("Range") != "":
		b.Read.Add(answer.ContentLength)
	case r.Method == http.MethodPut:
		if b.Written.Add(r.ContentLength); IsPart(r) {
			b.uploads.Store(r.URL.Query().Get("uploadId"), strings.TrimPrefix(r.URL.Path, "/"+b.Name+"/"))
		}
	}
	return nil
}

// AwaitQuiet waits until the server has done all that ended programs had asked of it. A write that lands later would
// look to the next run like another program's.
func (b *Bucket) AwaitQuiet() {
	b.t.Helper()
	last := ct.Must(new(net.Dialer).DialContext(b.t.Context(), "tcp", strings.TrimPrefix(b.URL, "http://")))(b.t) // it is accepted after all theirs
	defer last.Close()
	ct.Eventually(b.t, 5*time.Minute, func() error {
		_, accepted := b.callers.Load(last.LocalAddr().String())
		for caller := range b.callers.Range {
			if caller != last.LocalAddr().String() {
				return fmt.Errorf("the proxy still works for %s", caller)
			}
		}
		return ct.Want("whether the proxy has accepted all calls", accepted, true)
	})
}

// IsPart reports whether a request uploads a part.
func IsPart(r *http.Request) bool { return r.Method == http.MethodPut && r.URL.Query().Has("uploadId") }

// IsJoin reports whether a request makes an object of its parts.
func IsJoin(r *http.Request) bool {
	return r.Method == http.MethodPost && r.URL.Query().Has("uploadId")
}

// Intercept sets the proxy's hook, which may be nil.
func (b *Bucket) Intercept(hook Hook) { b.hook.Store(&hook) }

// At returns the address of a key or a prefix.
func (b *Bucket) At(key string) string { return "s3://" + b.Name + "/" + key }

// Put stores an object. A hook may call it.
func (b *Bucket) Put(key string, data []byte) {
	if _, err := b.s3.PutObject(b.t.Context(), &s3.PutObjectInput{Bucket: &b.Name, Key: &key, Body: bytes.NewReader(data)}); err != nil {
		b.t.Error(err)
	}
}

// Edit writes data, which must be no shorter and begin with the same byte, over an object in a later second. It goes
// through the server's file system if there is one, and so leaves the ETag as it was.
func (b *Bucket) Edit(key string, data []byte) {
	was := ct.Must(b.s3.HeadObject(b.t.Context(), &s3.HeadObjectInput{Bucket: &b.Name, Key: &key}))(b.t)
	if time.Sleep(time.Until(was.LastModified.Add(time.Second))); b.filer == "" {
		b.Put(key, data)
		return
	}
	at := "http://" + b.filer + "/buckets/" + b.Name + "/" + key + "?offset=1" // at 0 it would make a new file
	request := ct.Must(http.NewRequestWithContext(b.t.Context(), http.MethodPut, at, bytes.NewReader(data[1:])))(b.t)
	request.Close = true
	answer, err := new(http.Transport).RoundTrip(request)
	ct.Check(b.t, err)
	ct.Check(b.t, errors.Join(answer.Body.Close(), ct.Want("the filer's answer", answer.StatusCode, http.StatusCreated)))
}

// Delete removes an object.
func (b *Bucket) Delete(key string) {
	ct.Must(b.s3.DeleteObject(b.t.Context(), &s3.DeleteObjectInput{Bucket: &b.Name, Key: &key}))(b.t)
}

// Objects returns the bytes of all objects whose keys begin with prefix, by the rest of their keys.
func (b *Bucket) Objects(prefix string) map[string][]byte {
	all, ctx := map[string][]byte{}, b.t.Context()
	for pages := s3.NewListObjectsV2Paginator(b.s3, &s3.ListObjectsV2Input{Bucket: &b.Name, Prefix: &prefix}); pages.HasMorePages(); {
		for _, o := range ct.Must(pages.NextPage(ctx))(b.t).Contents {
			var data []byte
			if aws.ToInt64(o.Size) > 0 {
				got := ct.Must(b.s3.GetObject(ctx, &s3.GetObjectInput{Bucket: &b.Name, Key: o.Key}))(b.t)
				data = ct.Must(io.ReadAll(got.Body))(b.t)
				ct.Check(b.t, got.Body.Close())
			}
			all[strings.TrimPrefix(*o.Key, prefix)] = data
		}
	}
	return all
}

// BilledParts counts the parts that the server has of unfinished uploads.
func (b *Bucket) BilledParts() (count int) {
	for id, key := range b.uploads.Range {
		if got, err := b.s3.ListParts(b.t.Context(), &s3.ListPartsInput{Bucket: &b.Name, Key: new(key.(string)), UploadId: new(id.(string))}); err == nil { // or else it has ended
			count += len(got.Parts)
		}
	}
	return count
}

// AbortUploads does what a lifecycle rule would. A hook may call it.
func (b *Bucket) AbortUploads() {
	for id, key := range b.uploads.Range {
		_, _ = b.s3.AbortMultipartUpload(b.t.Context(), &s3.AbortMultipartUploadInput{Bucket: &b.Name, Key: new(key.(string)), UploadId: new(id.(string))}) // it may have ended
	}
}

// Drop takes headers out of a request, as a server does that ignores them, and signs it anew.
func Drop(r *http.Request, headers ...string) {
	for _, name := range append(headers, "Authorization", "Accept-Encoding") {
		r.Header.Del(name)
	}
	plain := func(o *v4.SignerOptions) { o.DisableURIPathEscaping = true }
	keys := aws.Credentials{AccessKeyID: keyID, SecretAccessKey: secret}
	_ = v4.NewSigner(plain).SignHTTP(r.Context(), keys, r, r.Header.Get("X-Amz-Content-Sha256"), "s3", "us-east-1", time.Now()) // or else the server refuses it
}
