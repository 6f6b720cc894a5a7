package notify

import (
	"cmp"
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"net/textproto"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/wneessen/go-mail"
	"github.com/wneessen/go-mail/smtp"

	"baton/internal/core/digest"
	"baton/internal/system/disk"
)

const (
	// answerTimeout is how long a mail server may stay silent. It is the longest wait of RFC 5321, 4.5.3.2: a client
	// that hangs up sooner may repeat a mail that the server has taken.
	answerTimeout = 10 * time.Minute
	// mailTimeout ends a session with a server that never finishes an answer.
	mailTimeout = time.Hour
	// loginPause is how long a refused password rests, so that its account is not locked.
	loginPause = 15 * time.Minute
)

// send hands one mail to the server. notes is as in [Message].
func (h mailer) send(ctx context.Context, msg *mail.Msg, notes string) error {
	if h.CurrentPassword != nil {
		h.Password = cmp.Or(h.CurrentPassword(), h.Password)
	}
	last := h.lastRefusal(notes)
	if left := loginPause - time.Since(last.Time).Abs(); left > 0 {
		return fmt.Errorf("it has refused the password (%s), which is not tried again for %s, so that the account is not locked", last.Answer, left.Round(time.Second))
	}
	ctx, hangUp := context.WithTimeout(ctx, mailTimeout)
	defer hangUp()
	client, err := h.connect(ctx)
	if err != nil {
		return err
	}
	if h.Password != "" {
		if err := client.Auth(h.login(client)); err != nil {
			if demandsTLS(client, err) {
				return fmt.Errorf("it demands TLS, which smtp:// does not use for this machine, so give the name on its certificate, or use smtps://: %w", err)
			} else if !isPassing(err) && cutCode(err) == "" {
				h.noteRefusal(notes, loginRefusal{time.Now(), err.Error(), h.Password})
			}
			return fmt.Errorf("sign in: %w", err)
		}
	}
	err = transmit(client, msg)
	_ = client.Quit() // the mail's fate is known
	return err
}

// demandsTLS reports whether a login was refused for want of encryption (RFC 3207, RFC 4954), and not for its password.
func demandsTLS(client *smtp.Client, err error) bool {
	_, encrypted := client.TLSConnectionState()
	refusal, is := errors.AsType[*textproto.Error](err)
	return !encrypted && is && (refusal.Code == 530 || refusal.Code == 538)
}

// A patientConn gives each read answerTimeout.
type patientConn struct{ net.Conn }

func (c patientConn) Read(p []byte) (int, error) {
	_ = c.SetReadDeadline(time.Now().Add(answerTimeout)) // the read reports a closed connection
	return c.Conn.Read(p)
}

// connect returns a session that is greeted, and encrypted unless the server is on this machine. It ends with ctx.
func (h mailer) connect(ctx context.Context) (*smtp.Client, error) {
	raw, err := h.dial(ctx, "tcp", h.address)
	if err != nil {
		return nil, err
	}
	context.AfterFunc(ctx, func() { _ = raw.Close() })
	conn, implicit := net.Conn(patientConn{raw}), h.server.Scheme == "smtps"
	if implicit {
		conn = tls.Client(conn, h.tls)
	}
	client, err := smtp.NewClient(conn, h.server.Hostname())
	if err != nil {
		return nil, err
	}
	var busy passingRefusal
	client.ErrorHandlerRegistry = smtp.NewErrorHandlerRegistry()
	client.ErrorHandlerRegistry.RegisterHandler(h.server.Hostname(), "EHLO", &busy)
	err = client.Hello(greeting(h.name, conn.LocalAddr()))
	if err := cmp.Or(busy.err, err); err != nil {
		return nil, err
	}
	if !implicit && !h.local {
		if err := client.StartTLS(h.tls); err != nil {
			return nil, fmt.Errorf("STARTTLS: %w", err)
		}
	}
	return client, nil
}

// A passingRefusal keeps a temporary refusal of EHLO, which the library would take for a server without extensions.
type passingRefusal struct{ err error }

func (p *passingRefusal) HandleError(_, _ string, _ *textproto.Conn, err error) error {
	if isPassing(err) {
		p.err = err
	}
	return err
}

// greeting returns the machine's name if that is a full domain name, and otherwise its address, as RFC 5321 demands.
func greeting(name string, local net.Addr) string {
	from, err := netip.ParseAddrPort(local.String())
	switch {
	case strings.Contains(name, ".") || err != nil:
		return name
	case from.Addr().Is6():
		return "[IPv6:" + from.Addr().WithZone("").String() + "]"
	}
	return "[" + from.Addr().String() + "]"
}

// login returns the first way to sign in that the server offers, or else PLAIN.
func (h mailer) login(client *smtp.Client) smtp.Auth {
	_, offered := client.Extension("AUTH")
	offers := func(name string) bool { return slices.Contains(strings.Fields(strings.ToUpper(offered)), name) }
	user, host := h.server.User.Username(), h.server.Hostname()
	switch {
	case offers("PLAIN"):
	case offers("LOGIN"):
		return smtp.LoginAuth(user, h.Password, host, h.local)
	case offers("SCRAM-SHA-256"):
		return smtp.ScramSHA256Auth(user, h.Password)
	case offers("SCRAM-SHA-1"):
		return smtp.ScramSHA1Auth(user, h.Password)
	case offers("CRAM-MD5"):
		return smtp.CRAMMD5Auth(user, h.Password)
	case offers("NTLM"):
		return smtp.NTLMAuth(user, h.Password, "")
	}
	return smtp.PlainAuth("", user, h.Password, host, h.local)
}

func transmit(client *smtp.Client, msg *mail.Msg) error {
	from, noSender := msg.GetSender(false)
	to, noRecipient := msg.GetRecipients()
	if err := errors.Join(noSender, noRecipient); err != nil {
		return err
	} else if err := client.Mail(from); err != nil {
		return fmt.Errorf("mail from %s: %w", from, err)
	}
	for _, address := range to {
		if err := client.Rcpt(address); err != nil {
			return fmt.Errorf("mail to %s: %w", address, err)
		}
	}
	data, err := client.Data()
	if err != nil {
		return err
	} else if _, err := msg.WriteTo(data); err != nil {
		return err
	}
	return data.Close()
}

// refusalFile returns the file that has the last refusal of this password. Its name has just enough of a
// hash to tell that the password has been changed, and too little to guess it by.
func (h mailer) refusalFile(notes string) string {
	return filepath.Join(notes, "refused-"+digest.Sum("mail login", []byte(h.server.String()), []byte(h.Password)).String()[:4])
}

type loginRefusal struct {
	Time   time.Time
	Answer string

	password string // never stored
}

func (h mailer) lastRefusal(notes string) (last loginRefusal) {
	if noted, err := disk.ReadFile(h.refusalFile(notes)); err == nil {
		_ = json.Unmarshal(noted, &last) // a damaged note costs one more try
	}
	if own := h.refused.Load(); own != nil && own.password == h.Password && own.Time.After(last.Time) {
		return *own
	}
	return last
}

func (h mailer) noteRefusal(notes string, refusal loginRefusal) {
	h.refused.Store(&refusal)
	if data, err := json.Marshal(refusal); err == nil {
		_ = disk.WriteFile(h.refusalFile(notes), data, 0o600) // on a full disk, only this run remembers
	}
}
