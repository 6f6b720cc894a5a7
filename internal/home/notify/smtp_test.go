package notify

import (
	"cmp"
	"context"
	"encoding/base64"
	"errors"
	"net"
	"net/textproto"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"baton/internal/core/fault"
	"baton/internal/lab/kit/treetest"
)

// A scriptedServer answers each command by its first word, and with 250 by default. It hangs up after a 550,
// and within an answer that has no more than a code.
type scriptedServer struct {
	addr  string
	mu    sync.Mutex
	heard string
}

func startScripted(t *testing.T, answers map[string]string) *scriptedServer {
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	treetest.Must(t, err)
	context.AfterFunc(t.Context(), func() { listener.Close() })
	s := &scriptedServer{addr: listener.Addr().String()}
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			go s.serve(textproto.NewConn(conn), answers)
		}
	}()
	return s
}

func (s *scriptedServer) serve(conn *textproto.Conn, answers map[string]string) {
	defer conn.Close()
	usual := map[string]string{"EHLO": "250-mock\r\n250 AUTH PLAIN", "AUTH": "235 ok", "QUIT": "221 bye"}
	for answer := "220 mock"; conn.PrintfLine("%s", answer) == nil && !strings.HasPrefix(answer, "550"); {
		line, err := conn.ReadLine()
		if err != nil {
			return
		}
		verb, _, _ := strings.Cut(line, " ")
		if verb == "DATA" && conn.PrintfLine("354 go on") == nil {
			data, _ := conn.ReadDotBytes()
			line = string(data)
		}
		s.mu.Lock()
		s.heard += line + "\n"
		s.mu.Unlock()
		answer = cmp.Or(answers[verb], usual[verb], "250 ok")
		if len(answer) <= len("250") {
			_, _ = conn.W.WriteString(answer)
			_ = conn.W.Flush()
			return
		}
	}
}

func (s *scriptedServer) count(text string) int {
	s.mu.Lock()
	defer s.mu.Unlock()
	return strings.Count(s.heard, text)
}

// mailer returns a hook that knows the server by a loopback address which is not the usual one.
func (s *scriptedServer) mailer(t *testing.T, password, subject string) mailer {
	hook, err := Mail(MailOptions{
		To: []string{"desk@example.org", "j@müller.test"}, Server: "smtp://desk@127.0.1.1", Password: password,
		Compose: func(Message) (string, string, error) { return subject, "text", nil },
	})
	treetest.Must(t, err)
	h, _ := hook.(mailer)
	h.address = s.addr
	h.name = "ingest1"
	return h
}

func TestMailSuitsStrictAndOddServers(t *testing.T) {
	for name, answers := range map[string]map[string]string{
		"a usual server": nil, "no NOOP": {"NOOP": "502 no"}, "small letters": {"EHLO": "250-mock\r\n250 auth plain"},
	} {
		s := startScripted(t, answers)
		err := s.mailer(t, "right", "Reel").Tell(t.Context(), Message{notes: t.TempDir()})
		if err != nil || s.count("EHLO [127.0.0.1]") != 1 || s.count("RCPT TO:<j@xn--mller-kva.test>") != 1 || s.count("ü") > 0 {
			t.Errorf("%s gives %v, or hears a wrong greeting or address", name, err)
		}
	}
}

func TestARefusalIsJudgedByItsOwnCode(t *testing.T) {
	busy := startScripted(t, map[string]string{"EHLO": "451 later"})
	if err := busy.mailer(t, "right", "Reel").Tell(t.Context(), Message{notes: t.TempDir()}); !fault.Later.Has(err) {
		t.Errorf("451 to the greeting gives %v", err)
	}
	rude := startScripted(t, map[string]string{"RCPT": "550 nobody"})
	if err := rude.mailer(t, "right", "Reel").Tell(t.Context(), Message{notes: t.TempDir()}); !errors.Is(err, errRetryable) || !strings.Contains(err.Error(), "550") {
		t.Errorf("550 and a hang-up give %v", err)
	}
}

func TestARefusedPasswordRestsAcrossRuns(t *testing.T) {
	s, m := startScripted(t, map[string]string{"AUTH": "535 wrong"}), Message{notes: t.TempDir()}
	for _, password := range []string{"old", "old", "old", "new", "new"} {
		if err := s.mailer(t, password, "Reel").Tell(t.Context(), m); !errors.Is(err, errRetryable) {
			t.Errorf("it gives %v", err)
		}
	}
	if logins := s.count("AUTH"); logins != 2 {
		t.Errorf("%d logins with two passwords", logins)
	}
}

func TestASubjectStaysText(t *testing.T) {
	s := startScripted(t, nil)
	treetest.Must(t, s.mailer(t, "right", "Reel =?utf-8?q?=0A?=").Tell(t.Context(), Message{notes: t.TempDir()}))
	if s.count("Subject: Reel") != 1 || s.count("=?") > 0 {
		t.Error("the subject is missing, or has an encoded word")
	}
}

func TestACutAnswerIsJudgedByItsFirstDigit(t *testing.T) {
	for answer, want := range map[string]int{"2": 2, "23": 2, "235": 2, "45": 2, "53": 1, "535": 1} {
		s, m := startScripted(t, map[string]string{"AUTH": answer}), Message{notes: t.TempDir()}
		for range 2 {
			if err := s.mailer(t, "right", "Reel").Tell(t.Context(), m); err == nil || fault.Later.Has(err) != (want == 2 && answer != "235") {
				t.Errorf("%q gives %v", answer, err)
			}
		}
		if logins := s.count("AUTH"); logins != want {
			t.Errorf("%q leads to %d logins, want %d", answer, logins, want)
		}
	}
}

func TestARunningHookTriesAChangedPassword(t *testing.T) {
	s, m := startScripted(t, map[string]string{"AUTH": "535 wrong"}), Message{notes: t.TempDir()}
	h := s.mailer(t, "old", "Reel")
	for _, password := range []string{"old", "", "new", "new", "old"} {
		h.CurrentPassword = func() string { return password }
		if err := h.Tell(t.Context(), m); !errors.Is(err, errRetryable) {
			t.Errorf("it gives %v", err)
		}
	}
	if logins := s.count("AUTH"); logins != 2 || s.count(base64.StdEncoding.EncodeToString([]byte("\x00desk\x00new"))) != 1 {
		t.Errorf("%d logins, want one with each password", logins)
	}
}

// A slowConn rests before each answer.
type slowConn struct {
	net.Conn
	rest time.Duration
}

func (c slowConn) Write(p []byte) (int, error) {
	time.Sleep(c.rest)
	return c.Conn.Write(p)
}

func TestEachAnswerOfAMailServerHasItsOwnTime(t *testing.T) {
	for rest, sent := range map[time.Duration]bool{5 * time.Minute: true, 11 * time.Minute: false} {
		synctest.Test(t, func(t *testing.T) {
			s := new(scriptedServer)
			h := s.mailer(t, "right", "Reel")
			var serving sync.WaitGroup
			defer serving.Wait()
			h.dial = func(context.Context, string, string) (net.Conn, error) {
				near, far := net.Pipe()
				serving.Go(func() { s.serve(textproto.NewConn(slowConn{far, rest}), nil) })
				return near, nil
			}
			err := h.Tell(t.Context(), Message{notes: t.TempDir()})
			if (err == nil) != sent || fault.Later.Has(err) == sent || (s.count("Subject: Reel") == 1) != sent {
				t.Errorf("a server that takes %s for each answer gives %v", rest, err)
			}
		})
	}
}

func TestADemandForTLSIsNoRefusedPassword(t *testing.T) {
	for _, answer := range []string{"530 STARTTLS first", "538 encrypt first"} {
		s, m := startScripted(t, map[string]string{"AUTH": answer}), Message{notes: t.TempDir()}
		for range 2 {
			if err := s.mailer(t, "right", "Reel").Tell(t.Context(), m); !errors.Is(err, errRetryable) || !strings.Contains(err.Error(), "demands TLS") {
				t.Errorf("%q gives %v", answer, err)
			}
		}
	}
}
