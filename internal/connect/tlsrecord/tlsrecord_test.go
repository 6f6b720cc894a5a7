package tlsrecord

import (
	"bytes"
	"crypto/ed25519"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"io"
	"math/big"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"slices"
	"testing"
	"testing/iotest"
)

// A tape takes what crypto/tls writes after the handshake.
type tape struct {
	net.Conn
	records *bytes.Buffer
}

func (t *tape) Write(p []byte) (int, error) {
	if t.records == nil {
		return t.Conn.Write(p)
	}
	return t.records.Write(p)
}

// serve returns the records in which a server of crypto/tls has sent the writes, and the client's state for them.
func serve(t *testing.T, closes bool, writes ...[]byte) ([]byte, State) {
	t.Helper()
	public, private, _ := ed25519.GenerateKey(nil)
	template := &x509.Certificate{SerialNumber: big.NewInt(1)}
	der, err := x509.CreateCertificate(nil, template, template, public, private)
	if err != nil {
		t.Fatal(err)
	}
	near, far := net.Pipe()
	defer near.Close()
	var log KeyLog
	taped := &tape{Conn: far}
	client := tls.Client(near, &tls.Config{InsecureSkipVerify: true, MinVersion: tls.VersionTLS13, KeyLogWriter: &log})
	server := tls.Server(taped, &tls.Config{Certificates: []tls.Certificate{{Certificate: [][]byte{der}, PrivateKey: private}}, SessionTicketsDisabled: true})
	served := make(chan error)
	go func() { served <- server.Handshake() }()
	if err := errors.Join(client.Handshake(), <-served); err != nil {
		t.Fatal(err)
	}
	taped.records = new(bytes.Buffer)
	for _, write := range writes {
		_, _ = server.Write(write) // a buffer takes all
	}
	if closes {
		_ = server.CloseWrite()
	}
	state, known := log.State(client.ConnectionState().CipherSuite)
	if !known || os.Getenv("GODEBUG") == noAES && state.Suite != tls.TLS_CHACHA20_POLY1305_SHA256 {
		t.Fatalf("the cipher suite is %s", tls.CipherSuiteName(state.Suite))
	}
	return taped.records.Bytes(), state
}

// A trickle gives its bytes in reads of random sizes, with timeouts between them.
type trickle struct {
	io.Reader
	*rand.Rand
}

func (t trickle) Read(p []byte) (int, error) {
	if t.IntN(5) == 0 {
		return 0, os.ErrDeadlineExceeded
	}
	return t.Reader.Read(p[:min(len(p), 1+t.IntN(1<<t.IntN(21)))])
}

func TestItReadsWhatCryptoTLSWrites(t *testing.T) {
	for seed := range uint64(20) {
		random := rand.New(rand.NewPCG(seed, 1))
		var writes [][]byte
		for range 40 {
			write := make([]byte, random.IntN(1<<random.IntN(19)))
			_, _ = rand.NewChaCha8([32]byte{byte(seed), byte(len(writes))}).Read(write[:len(write)/2]) // zeros at the end are no padding
			writes = append(writes, write)
		}
		records, state := serve(t, false, writes...)
		r := NewReader(trickle{bytes.NewReader(records), random}, state, Open)
		var got bytes.Buffer
		_, err := got.ReadFrom(r)
		for errors.Is(err, os.ErrDeadlineExceeded) {
			_, err = got.ReadFrom(r)
		}
		if err != nil || !bytes.Equal(got.Bytes(), slices.Concat(writes...)) {
			t.Fatalf("seed %d: got %d other bytes, and %v", seed, got.Len(), err)
		}
	}
}

func TestNothingPassesButTheServersRecordsInTheirOrder(t *testing.T) {
	const text, overhead = "onetwosix", headBytes + 1 + 16
	records, state := serve(t, false, []byte(text[:3]), []byte(text[3:6]), []byte(text[6:]))
	one, two, three := records[:3+overhead], records[3+overhead:6+2*overhead], records[6+2*overhead:]
	check := func(what string, changed []byte, good int) {
		t.Helper()
		for _, from := range []io.Reader{bytes.NewReader(changed), iotest.OneByteReader(bytes.NewReader(changed))} {
			r := NewReader(from, state, Open)
			got, err := io.ReadAll(r)
			if _, again := r.Read(make([]byte, 1)); err == nil || again == nil || string(got) != text[:3*good] {
				t.Fatalf("%s: got %q, %v, and then %v", what, got, err, again)
			}
		}
	}
	for bit := range 8 * len(records) {
		changed := slices.Clone(records)
		changed[bit/8] ^= 1 << (bit % 8)
		check("a changed bit", changed, bit/8/len(one))
	}
	check("a repeat", slices.Concat(one, one, two), 1)
	check("a gap", slices.Concat(one, three), 1)
	check("a cut", records[:len(records)-1], 2)
	check("an empty record", slices.Concat(one, []byte{applicationData, 3, 3, 0, 0}, two), 1)
	records, state = serve(t, true, []byte(text[:3]))
	check("an alert", records, 1)
}

const noAES = "cpu.aes=off"

// A browser has no AES instructions, and so gets ChaCha20.
func TestWithChaCha20(t *testing.T) {
	again := exec.Command(os.Args[0], "-test.run=ItReads|NothingPasses")
	again.Env = append(os.Environ(), "GODEBUG="+noAES)
	if out, err := again.CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
}
