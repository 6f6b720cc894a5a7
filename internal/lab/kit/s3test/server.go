// Package s3test gives tests real S3 servers, SeaweedFS and MinIO, and proxies that change their answers. All listen
// on loopback only, and report to nobody.
package s3test

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	mathrand "math/rand/v2"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"sync"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/credentials"
	"github.com/aws/aws-sdk-go-v2/service/s3"
)

const (
	keyID, secret = "baton-test", "baton-test-secret"
	// startLimit is for a starved machine. A server that can't start ends at once.
	startLimit = 5 * time.Minute
)

// A Server is one kind of S3 server. All tests of a package share its process, which [StopAll] ends.
type Server struct {
	filer string // the HOST:PORT of its file system, if it has one

	Name, Program string
	command       func(dir string, ports []int) (args, env []string, _ error)

	once sync.Once
	addr string
	err  error
	stop func()
}

// The servers. SeaweedFS ignores a CRC, and MinIO a condition on a delete.
var (
	SeaweedFS = &Server{Name: "SeaweedFS", Program: "weed", command: weedCommand}
	MinIO     = &Server{Name: "MinIO", Program: "minio", command: minioCommand}
	Servers   = []*Server{SeaweedFS, MinIO}
)

func minioCommand(dir string, ports []int) (args, env []string, _ error) {
	return []string{"server", "--quiet", "--certs-dir", filepath.Join(dir, "certs"), "--address", fmt.Sprint("127.0.0.1:", ports[0]), filepath.Join(dir, "data")},
		[]string{"MINIO_ROOT_USER=" + keyID, "MINIO_ROOT_PASSWORD=" + secret, "MINIO_UPDATE=off", "MINIO_CALLHOME_ENABLE=off", "MINIO_BROWSER=off", "MINIO_CI_CD=on"}, nil
}

func weedCommand(dir string, ports []int) (args, env []string, _ error) {
	users := filepath.Join(dir, "users.json")
	args = []string{
		"server", "-dir=" + dir, "-ip=127.0.0.1", "-ip.bind=127.0.0.1", "-master.telemetry=false", "-master.peers=none",
		"-master.volumeSizeLimitMB=2000", "-volume.max=2000", "-volume.minFreeSpace=0", "-filer", "-filer.localSocket=" + filepath.Join(dir, "f"),
		"-s3", "-s3.config=" + users, "-s3.iam=false", "-s3.port.iceberg=0", "-s3.localSocket=" + filepath.Join(dir, "s"),
	}
	for i, part := range []string{"s3", "master", "volume", "filer"} {
		args = append(args, fmt.Sprintf("-%s.port=%d", part, ports[2*i]), fmt.Sprintf("-%s.port.grpc=%d", part, ports[2*i+1]))
	}
	const format = `{"identities": [{"name": "test", "credentials": [{"accessKey": %q, "secretKey": %q}], "actions": ["Admin", "Read", "Write", "List", "Tagging"]}]}`
	return args, []string{"WEED_MASTER_VOLUME_GROWTH_COPY_1=1"}, os.WriteFile(users, fmt.Appendf(nil, format, keyID, secret), 0o600)
}

// Addr starts the server if need be, and returns its HOST:PORT.
func (s *Server) Addr() (string, error) {
	s.once.Do(func() {
		for range 3 { // another program may take a port before the server does
			if s.err = s.start(); s.err == nil {
				return
			}
		}
	})
	return s.addr, s.err
}

// freePorts returns ports below those of `baton dev` and of outgoing connections. A server takes seconds to open them.
func freePorts(count int) (ports []int) {
	for len(ports) < count {
		port := 2000 + mathrand.N(4000)
		if l, err := new(net.ListenConfig).Listen(context.Background(), "tcp", fmt.Sprint("127.0.0.1:", port)); err == nil {
			defer l.Close()
			ports = append(ports, port)
		}
	}
	return ports
}

func (s *Server) start() error {
	dir, err := os.MkdirTemp("", "s3-")
	if err != nil {
		return err
	}
	ports := freePorts(8)
	args, env, err := s.command(dir, ports)
	if err != nil {
		return err
	}
	var log strings.Builder
	env = append(env, "HOME="+dir, "TMPDIR="+dir)
	cmd := exec.CommandContext(context.Background(), s.Program, args...)
	cmd.Dir, cmd.Env, cmd.Stdout, cmd.Stderr = dir, env, &log, &log
	ctx, ended := context.WithTimeout(context.Background(), startLimit)
	defer ended()
	done, started := make(chan struct{}), make(chan error)
	go func() {
		defer close(done)
		defer ended()
		runtime.LockOSThread() // see dieWithTest
		dieWithTest(cmd)
		started <- cmd.Start()
		_ = cmd.Wait() // it is killed
	}()
	if err := <-started; err != nil {
		return errors.Join(err, os.RemoveAll(dir))
	}
	if s.Program == "weed" {
		s.filer = fmt.Sprint("127.0.0.1:", ports[6])
	}
	s.addr, s.stop = fmt.Sprint("127.0.0.1:", ports[0]), func() {
		_ = cmd.Process.Kill()
		<-done
		_ = os.RemoveAll(dir)
	}
	for c, name := clientOf(s.addr), new("ready"); ctx.Err() == nil; time.Sleep(100 * time.Millisecond) {
		_, _ = c.CreateBucket(ctx, &s3.CreateBucketInput{Bucket: name}) // an earlier try may have made it
		if _, err = c.PutObject(ctx, &s3.PutObjectInput{Bucket: name, Key: name, Body: strings.NewReader(rand.Text())}); err == nil {
			return nil
		}
	}
	s.stop()
	return fmt.Errorf("%s has not started: %w\n%s", s.Name, err, &log)
}

// StopAll ends the servers that were started, and deletes their data.
func StopAll() {
	for _, s := range Servers {
		if s.stop != nil {
			s.stop()
		}
	}
}

func clientOf(addr string) *s3.Client {
	return s3.New(s3.Options{
		Region: "us-east-1", BaseEndpoint: new("http://" + addr), UsePathStyle: true, Credentials: credentials.NewStaticCredentialsProvider(keyID, secret, ""),
		RequestChecksumCalculation: aws.RequestChecksumCalculationWhenRequired, ResponseChecksumValidation: aws.ResponseChecksumValidationWhenRequired,
	})
}

// Env returns the variables with which a program uses the server at a URL, and looks for keys nowhere else.
func Env(url string) []string {
	return []string{
		"AWS_ENDPOINT_URL=" + url, "AWS_ENDPOINT_URL_S3=" + url, "AWS_ACCESS_KEY_ID=" + keyID, "AWS_SECRET_ACCESS_KEY=" + secret, "AWS_SESSION_TOKEN=", "AWS_PROFILE=",
		"AWS_REGION=us-east-1", "AWS_EC2_METADATA_DISABLED=true", "AWS_CONFIG_FILE=" + os.DevNull, "AWS_SHARED_CREDENTIALS_FILE=" + os.DevNull, "NO_PROXY=127.0.0.1",
	}
}
