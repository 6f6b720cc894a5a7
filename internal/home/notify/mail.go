package notify

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"net/textproto"
	"net/url"
	"strconv"
	"time"

	"github.com/wneessen/go-mail"

	"baton/internal/core/digest"
	"baton/internal/core/fault"
)

// mailTimeout is how long a mail server may take to answer.
const mailTimeout = 2 * time.Minute

// MailOptions say who gets mails, and through which server.
type MailOptions struct {
	To       []string
	From     string // "" is the first of To
	Server   string // smtp://[USER@]HOST[:PORT] or smtps://[USER@]HOST[:PORT]
	Password string
	// Compose returns a message's mail, or no subject if it is not to be mailed.
	Compose func(Message) (subject, text string, _ error)
}

type mailer struct {
	MailOptions
	server  *url.URL
	address string // to dial
	tls     *tls.Config
	local   bool // the server is on this machine
}

// Mail returns a hook that mails each message. It insists on TLS unless the server is on this machine.
func Mail(o MailOptions) (Hook, error) {
	ports := map[string]string{"smtp": "587", "smtps": "465"}
	server, err := url.Parse(o.Server)
	if err != nil || server.Hostname() == "" || ports[server.Scheme] == "" {
		return nil, fault.Usage.Errorf("mail needs a server, as smtp://[USER@]HOST[:PORT] or smtps://[USER@]HOST[:PORT]")
	}
	port, err := strconv.ParseUint(cmp.Or(server.Port(), ports[server.Scheme]), 10, 16)
	switch _, shown := server.User.Password(); {
	case err != nil || port == 0:
		return nil, fault.Usage.Errorf("a mail server's port is a number from 1 to 65535")
	case shown:
		return nil, fault.WithHint(fault.Usage.Errorf("a mail server's address must not hold the password, which other users of this machine could see"), "use --smtp-password-file")
	case (server.User.Username() == "") != (o.Password == ""):
		return nil, fault.Usage.Errorf("to sign in to a mail server, give both a user in its address and a password")
	case len(o.To) == 0:
		return nil, fault.Usage.Errorf("mail needs an address to go to")
	}
	o.From = cmp.Or(o.From, o.To[0])
	host := server.Hostname()
	hook := mailer{
		MailOptions: o, server: server, address: net.JoinHostPort(host, strconv.FormatUint(port, 10)),
		tls: &tls.Config{ServerName: host, MinVersion: tls.VersionTLS12}, local: host == "localhost" || net.ParseIP(host).IsLoopback(),
	}
	if _, err := hook.envelope(); err != nil {
		return nil, fault.Usage.Wrap(err)
	}
	return hook, nil
}

func (mailer) Kind() string { return "mail" }

func (h mailer) envelope() (*mail.Msg, error) {
	msg := mail.NewMsg(mail.WithNoDefaultUserAgent())
	return msg, cmp.Or(msg.To(h.To...), msg.From(h.From))
}

func (h mailer) Tell(ctx context.Context, m Message) error {
	subject, text, err := h.Compose(m)
	if err != nil || subject == "" {
		return err
	}
	msg, err := h.envelope()
	if err != nil {
		return err
	}
	msg.Subject(subject)
	msg.SetBodyString(mail.TypeTextPlain, text)
	msg.SetMessageIDWithValue(digest.Sum("mail", []byte(m.ID), m.Body).String()[:40] + "@baton.invalid") // a repeat is the same mail
	msg.SetGenHeader("Auto-Submitted", "auto-generated")
	if err = h.send(ctx, msg); err == nil || msg.IsDelivered() {
		return nil
	}
	err = fmt.Errorf("%s: %w", h.server.Host, err)
	if isPassing(err) {
		return fault.Later.Wrap(err)
	}
	return Retryable(err)
}

// isPassing reports whether err is temporary. A permanent refusal or an untrusted server is not: a person must fix
// those.
func isPassing(err error) bool {
	if refusal, is := errors.AsType[*mail.SendError](err); is {
		return refusal.ErrorCode()/100 != 5
	} else if refusal, is := errors.AsType[*textproto.Error](err); is {
		return refusal.Code/100 != 5
	}
	_, ofNetwork := errors.AsType[net.Error](err)
	return ofNetwork || errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF)
}

func (h mailer) send(ctx context.Context, msg *mail.Msg) error {
	ctx, hangUp := context.WithCancel(ctx)
	defer hangUp()
	host, dial, policy := h.server.Hostname(), new(net.Dialer).DialContext, mail.TLSMandatory
	if h.server.Scheme == "smtps" {
		dial, policy = (&tls.Dialer{Config: h.tls}).DialContext, mail.NoTLS // the policy is only about STARTTLS
	} else if h.local {
		policy = mail.NoTLS
	}
	options := []mail.Option{
		mail.WithTLSPolicy(policy), mail.WithTLSConfig(h.tls), mail.WithTimeout(mailTimeout),
		// The library heeds a context only while it dials.
		mail.WithDialContextFunc(func(dialling context.Context, network, _ string) (net.Conn, error) {
			conn, err := dial(dialling, network, h.address)
			if err == nil {
				context.AfterFunc(ctx, func() { _ = conn.Close() })
			}
			return conn, err
		}),
	}
	if h.Password != "" {
		options = append(options, mail.WithUsername(h.server.User.Username()), mail.WithPassword(h.Password),
			mail.WithOpportunisticSMTPAuth(mail.SMTPAuthPlain, mail.SMTPAuthLogin))
	}
	client, err := mail.NewClient(host, options...)
	if err != nil {
		return err
	}
	return client.DialAndSendWithContext(ctx, msg)
}
