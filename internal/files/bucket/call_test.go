package bucket

import (
	"bufio"
	"context"
	"fmt"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"baton/internal/core/fault"
	"baton/internal/lab/kit/treetest"
	"baton/internal/system/progress"
)

func refuse(w http.ResponseWriter, status int, code string) bool {
	w.WriteHeader(status)
	fmt.Fprintf(w, "<Error><Code>%s</Code><Message>no</Message></Error>", code)
	return true
}

// soon ends a test's call that would never end, with an error of no class.
func soon(t *testing.T) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	t.Cleanup(cancel)
	return ctx
}

func (f *fake) connect(t *testing.T, variables ...string) {
	useEnvironment(t, append([]string{"AWS_ENDPOINT_URL=" + f.server, metadataVariable + "=true"}, variables...)...)
	var err error
	f.Client, err = Connect(t.Context())
	treetest.Must(t, err)
}

func TestAThrottleAndAWrongClockPass(t *testing.T) {
	f := newFake(t, named("a"))
	var throttled atomic.Bool
	f.hook = func(w http.ResponseWriter, r *http.Request) bool {
		now := time.Now().Add(-time.Hour).UTC()
		w.Header().Set("Date", now.Format(http.TimeFormat))
		if signed, _ := time.Parse("20060102T150405Z", r.Header.Get("X-Amz-Date")); signed.Sub(now).Abs() > 15*time.Minute {
			return refuse(w, http.StatusForbidden, "RequestTimeTooSkewed")
		}
		return r.Method == http.MethodGet && !throttled.Swap(true) && refuse(w, http.StatusBadRequest, "ThrottlingException")
	}
	_, err := f.scan(t)
	treetest.Must(t, err)
}

func TestARefusalInsideA200IsNotRepeated(t *testing.T) {
	for _, code := range []string{"InvalidPart", "AccessDenied"} {
		f := newFake(t, nil)
		f.hook = func(w http.ResponseWriter, _ *http.Request) bool { return refuse(w, http.StatusOK, code) }
		_, err := f.join(soon(t), place{"b", "a"}, &upload{Key: "a", ID: "1"}, condition{})
		wantFailure(t, err, fault.Local, code)
	}
}

func TestATimeoutEndsAnOutageAtAJoin(t *testing.T) {
	f, tracker := newFake(t, nil), progress.New(func(string) {})
	f.hook = func(w http.ResponseWriter, _ *http.Request) bool {
		return refuse(w, http.StatusServiceUnavailable, "Down")
	}
	ctx, cancel := tracker.Limit(progress.With(soon(t), tracker), 200*time.Millisecond)
	defer cancel()
	_, err := f.join(ctx, place{"b", "a"}, &upload{Key: "a", ID: "1"}, condition{})
	wantFailure(t, err, fault.Later, "no progress")
}

func TestLapsedKeysAreReadAgainFromTheirFile(t *testing.T) {
	for code, status := range map[string]int{"ExpiredToken": http.StatusBadRequest, "InvalidAccessKeyId": http.StatusForbidden} {
		f, file := newFake(t, named("a")), filepath.Join(t.TempDir(), "credentials")
		logIn := func(token string) {
			treetest.Must(t, os.WriteFile(file, []byte("[default]\naws_access_key_id=id\naws_secret_access_key=s\naws_session_token="+token), 0o600))
		}
		logIn("old")
		f.connect(t, "AWS_SHARED_CREDENTIALS_FILE="+file)
		f.hook = func(w http.ResponseWriter, r *http.Request) bool {
			return r.Header.Get("X-Amz-Security-Token") == "old" && refuse(w, status, code)
		}
		_, err := f.Client.list(soon(t), place{"b", "reel"})
		wantFailure(t, err, fault.Later, "renew the keys")
		logIn("new")
		_, err = f.Client.list(soon(t), place{"b", "reel"})
		treetest.Must(t, err)
	}
}

func TestKeysWhoseSourceFailsServeUntilTheirEnd(t *testing.T) {
	treetest.NotOnWindows(t, "it needs cat")
	for left, serves := range map[time.Duration]bool{renewEarly - time.Second: true, -time.Second: false} {
		f, folder := newFake(t, named("a")), t.TempDir()
		treetest.Write(t, folder, map[string]string{
			"keys":   fmt.Sprintf(`{"Version": 1, "AccessKeyId": "id", "SecretAccessKey": "s", "Expiration": %q}`, time.Now().Add(left).Format(time.RFC3339)),
			"config": "[default]\ncredential_process = cat " + folder + "/keys 2>/dev/null",
		})
		f.connect(t, "AWS_CONFIG_FILE="+folder+"/config")
		treetest.Must(t, os.Remove(folder+"/keys"))
		if _, err := f.Client.list(soon(t), place{"b", "reel"}); serves {
			treetest.Must(t, err)
		} else {
			wantFailure(t, err, fault.Later, "no keys", "renew the keys")
		}
	}
}

func TestAProxysRefusalIsNotRepeated(t *testing.T) {
	for status, want := range map[int]string{http.StatusProxyAuthRequired: "password", http.StatusForbidden: "allow connections to 127.0.0.1:9"} {
		proxy, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
		treetest.Must(t, err)
		var tries atomic.Int32
		var serving sync.WaitGroup
		serving.Go(func() {
			for conn, err := proxy.Accept(); err == nil; conn, err = proxy.Accept() {
				_, _ = http.ReadRequest(bufio.NewReader(conn))
				tries.Add(1)
				fmt.Fprintf(conn, "HTTP/1.1 %d No\r\nContent-Length: 0\r\n\r\n", status)
				_ = conn.Close()
			}
		})
		f := &fake{Client: &Client{server: "https://127.0.0.1:9"}} // only the proxy is called
		f.connect(t, "AWS_ACCESS_KEY_ID=id", "AWS_SECRET_ACCESS_KEY=s", fmt.Sprintf("HTTPS_PROXY=http://bob:%d@%s", time.Now().UnixNano(), proxy.Addr()))
		_, err = f.Client.list(soon(t), place{"b", "reel"})
		treetest.Must(t, proxy.Close())
		serving.Wait()
		if wantFailure(t, err, fault.Local, want); tries.Load() != 1 {
			t.Errorf("the proxy was asked %d times", tries.Load())
		}
	}
}

func TestACopyThatRunsOutOfTimeGetsLonger(t *testing.T) {
	f, order := newFake(t, map[string][]byte{"in/a": []byte("own")}), orderOf("a", 4)
	f.copyTime, order.Consent.Replace = 20*time.Millisecond, []int{0}
	f.hook = func(_ http.ResponseWriter, r *http.Request) bool {
		if r.Header.Get("X-Amz-Copy-Source") == "" {
			return false
		}
		select {
		case <-r.Context().Done():
			return true
		case <-time.After(100 * time.Millisecond):
			return false
		}
	}
	if treetest.Must(t, open(t, f.store(t), order).Settle(soon(t), nil)); fmt.Sprint(f.kept()) != "[own]" {
		t.Errorf("the old files are %q", f.kept())
	}
}

func TestNoNoteHasTheEndpointsPassword(t *testing.T) {
	f := newFake(t, nil)
	f.server = strings.Replace(f.server, "//", "//bob:hunter2@", 1)
	typed := f.server
	f.connect(t, "AWS_ACCESS_KEY_ID=id", "AWS_SECRET_ACCESS_KEY=s")
	s, order := f.store(t), orderOf("a", 4)
	released := fmt.Sprintf("\n{\"server\":%q,\"place\":\"s3://b/in/a\"}\n{\"probe\":\".baton-RELEASED.partial\"}", typed)
	treetest.Must(t, os.WriteFile(filepath.Join(s.Notes(order.ID), notesName(typed, "s3://b/in/a")), []byte(released), 0o600))
	d := open(t, s, order)
	treetest.Must(t, receive(t, s, orderOf("b", 4), "abcd", nil))
	if d.notes.probe != ".baton-RELEASED.partial" {
		t.Error("the notes of commit bb3da490 are not used")
	}
	for _, path := range notesIn(s.Notes(order.ID)) {
		if data, err := os.ReadFile(path); err != nil || strings.Contains(string(data), "hunter2") {
			t.Errorf("%s has the password: %v", path, err)
		}
	}
}
