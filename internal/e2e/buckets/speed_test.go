package buckets

import (
	"context"
	"crypto/rand"
	"flag"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/time/rate"

	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
	"baton/internal/lab/kit/s3test"
)

var (
	largeBytes = flag.Int64("large", 2e9, "the size of the benchmark's large object")
	smallCount = flag.Int("small", 10_000, "the number of its objects of 64 KiB")
)

const lineBytes = 125e6 // a second

// tuned are rclone's fastest flags. With them it checks less than baton does.
var tuned = strings.Fields(`--transfers 64 --checkers 64 --multi-thread-streams 16 --s3-upload-concurrency 16 --s3-chunk-size 16M
	--ignore-checksum --s3-disable-checksum --s3-no-head --use-server-modtime --s3-no-check-bucket --s3-provider Other --s3-env-auth`)

type pacedBody struct {
	io.ReadCloser
	line *rate.Limiter
}

func (b pacedBody) Read(p []byte) (int, error) {
	n, err := b.ReadCloser.Read(p)
	_ = b.line.WaitN(context.Background(), n) // the burst is larger than any buffer
	return n, err
}

type pacedAnswer struct {
	http.ResponseWriter
	line *rate.Limiter
}

func (a pacedAnswer) Write(p []byte) (int, error) {
	_ = a.line.WaitN(context.Background(), len(p)) // likewise
	return a.ResponseWriter.Write(p)
}

// far delays each request by 30 ms, and lets all bodies share 1 Gbit/s each way.
func far() s3test.Hook {
	up, down := rate.NewLimiter(lineBytes, 2*mib), rate.NewLimiter(lineBytes, 2*mib)
	return func(w http.ResponseWriter, r *http.Request, server http.Handler) {
		time.Sleep(30 * time.Millisecond)
		r.Body = pacedBody{r.Body, up}
		server.ServeHTTP(pacedAnswer{w, down}, r)
	}
}

// BenchmarkAgainstRclone prints whole commands' times. The relays are on loopback, so the bucket's line is the limit.
// The lines with "only" are the bucket's part: see [copyVariable].
func BenchmarkAgainstRclone(b *testing.B) {
	ct.NeedPrograms(b, "rclone")
	for _, server := range s3test.Servers {
		b.Run(server.Name+"/large", func(b *testing.B) { race(b, server, 1, *largeBytes) })
		b.Run(server.Name+"/small", func(b *testing.B) { race(b, server, *smallCount, int64(*smallCount)<<16) })
	}
}

func race(b *testing.B, server *s3test.Server, count int, bytes int64) {
	c, bucket, ctx, work := ct.Start(b, cluster.Options{Relays: 4, Users: []string{"alice", "bob"}, Capacity: 8 * bytes}), server.NewBucket(b), b.Context(), b.TempDir()
	bucket.Intercept(far())
	alice, bob := *c.User("alice"), *c.User("bob")
	alice.Env, bob.Env = s3test.Env(bucket.URL), s3test.Env(bucket.URL)
	folder := filepath.Join(work, "reel")
	ct.Check(b, os.Mkdir(folder, 0o777))
	for i := range count {
		file := ct.Must(os.Create(fmt.Sprintf("%s/%06d.dpx", folder, i)))(b)
		ct.Must(io.CopyN(file, rand.Reader, bytes/int64(count)))(b)
		ct.Check(b, file.Close())
	}
	show := func(what string, run cluster.Result) {
		ct.Check(b, run.Err())
		seconds := run.Wall.Seconds()
		fmt.Printf("%s %-14s %4.0f MB/s %5.0f obj/s %5.2f CPU-s %3d MB\n", filepath.Base(filepath.Dir(b.Name()))[:5], what, float64(bytes)/1e6/seconds, float64(count)/seconds, run.CPU.Seconds(), run.PeakBytes/1e6)
	}
	timed := func(program string, args ...string) cluster.Result {
		cmd := exec.CommandContext(ctx, program, args...)
		cmd.Env = append(s3test.Env(bucket.URL), copyVariable+"=1")
		began := time.Now()
		if out, err := cmd.CombinedOutput(); err != nil {
			b.Fatalf("%v: %s", err, out)
		}
		return cluster.Result{Wall: time.Since(began), Usage: cluster.Usage{CPU: cmd.ProcessState.UserTime() + cmd.ProcessState.SystemTime()}}
	}
	rclone := func(args ...string) cluster.Result {
		return timed("rclone", slices.Concat(args, tuned, []string{"--config", os.DevNull, "--s3-endpoint", bucket.URL})...)
	}
	remote, back := ":s3:"+bucket.Name, filepath.Join(work, "back")

	sent := ct.Must(alice.Send(ctx, folder, "bob", "--copies", "1"))(b)
	show("send folder", sent.Run)
	show("receive folder", ct.Must(bob.Receive(ctx, sent.Delivery, back))(b).Run)
	ct.Check(b, os.RemoveAll(back))
	show("receive bucket", ct.Must(bob.Receive(ctx, sent.Delivery, bucket.At("")))(b).Run)
	show("rerun", ct.Must(bob.Receive(ctx, sent.Delivery, bucket.At("")))(b).Run)
	bucket.Read.Store(0)
	show("send bucket", ct.Must(alice.Send(ctx, bucket.At("reel"), "bob", "--copies", "1"))(b).Run)
	b.ReportMetric(float64(bucket.Read.Load())/float64(bytes), "read/sent")
	show("rclone read", rclone("copy", remote+"/reel", back))
	ct.Check(b, bob.Run(ctx, "check", sent.Delivery, back).Err())
	ct.Check(b, os.RemoveAll(back))
	self := ct.Must(os.Executable())(b)
	show("only read", timed(self, bucket.At("reel"), back))
	ct.Check(b, os.Remove(back))
	rclone("delete", remote+"/reel")
	show("only write", timed(self, folder, bucket.At("only")))
	rclone("delete", remote+"/only")
	show("rclone write", rclone("copy", folder, remote+"/copy"))
	rclone("delete", remote+"/copy")
}
