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
	"os"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"

	"github.com/wneessen/go-mail"
	"golang.org/x/net/idna"

	"baton/internal/core/digest"
	"baton/internal/core/fault"
)

// MailOptions say who gets mails, and through which server.
type MailOptions struct {
	To       []string
	From     string // "" is the first of To
	Server   string // smtp://[USER@]HOST[:PORT] or smtps://[USER@]HOST[:PORT]
	Password string
	// CurrentPassword, if not nil, is asked before each mail. "" stands for Password.
	CurrentPassword func() string
	// Compose returns a message's mail, or no subject if it is not to be mailed.
	Compose func(Message) (subject, text string, _ error)
}

type mailer struct {
	MailOptions
	server  *url.URL
	address string // to dial
	dial    func(ctx context.Context, network, address string) (net.Conn, error)
	tls     *tls.Config
	local   bool   // the server is on this machine
	name    string // of this machine
	refused *atomic.Pointer[loginRefusal]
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
	name, _ := os.Hostname() // else the greeting has the address
	hook := mailer{
		name: name, refused: new(atomic.Pointer[loginRefusal]), dial: new(net.Dialer).DialContext,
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
	if err := cmp.Or(msg.To(h.To...), msg.From(h.From)); err != nil {
		return nil, err
	}
	for _, address := range slices.Concat(msg.GetTo(), msg.GetFrom()) {
		at := strings.LastIndex(address.Address, "@") + 1
		domain, err := idna.Punycode.ToASCII(strings.ToLower(address.Address[at:]))
		if err != nil {
			return nil, err
		}
		address.Address = address.Address[:at] + domain
	}
	return msg, nil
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
	msg.Subject(strings.ReplaceAll(subject, "=?", "= ?")) // a reader would decode what looks like an encoded word
	msg.SetBodyString(mail.TypeTextPlain, text)
	msg.SetMessageIDWithValue(digest.Sum("mail", []byte(m.ID), m.Body).String()[:40] + "@baton.invalid") // a repeat is the same mail
	msg.SetGenHeader("Auto-Submitted", "auto-generated")
	if err = h.send(ctx, msg, m.notes); err == nil {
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
	if refusal, is := errors.AsType[*textproto.Error](err); is {
		return refusal.Code/100 != 5
	}
	if code := cutCode(err); code != "" {
		return len(code) < len("250") // a server may always send a whole code with no text, and waiting does not mend that
	}
	_, ofNetwork := errors.AsType[net.Error](err)
	return ofNetwork || errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF)
}

var shortAnswer = regexp.MustCompile(`^short response: "?([234]\d*)"?$`)

// cutCode returns the digits of an answer that ended within its code or right after it, unless they begin a permanent refusal.
func cutCode(err error) string {
	garbled, _ := errors.AsType[textproto.ProtocolError](err)
	if match := shortAnswer.FindStringSubmatch(string(garbled)); match != nil {
		return match[1]
	}
	return ""
}
