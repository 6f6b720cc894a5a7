package notify

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"net/http/httptest"
	"testing"

	"baton/internal/core/fault"
	"baton/internal/lab/kit/mailtest"
	"baton/internal/lab/kit/treetest"
)

func TestWhatAMailServersAnswersLeadTo(t *testing.T) {
	web := httptest.NewTLSServer(nil) // for its certificate, which is good for loopback
	web.Close()
	config, roots := &tls.Config{Certificates: web.TLS.Certificates}, x509.NewCertPool()
	roots.AddCert(web.Certificate())
	plain, startTLS, implicit := mailtest.Start(t, nil, false), mailtest.Start(t, config, false), mailtest.Start(t, config, true)
	const sent, retried, passed = "sent", "retried", "passed and repeated"
	for name, c := range map[string]struct {
		server *mailtest.Server
		change func(*mailer)
		want   string
	}{
		"no TLS on this machine":   {plain, func(h *mailer) { h.local = true }, sent},
		"no TLS elsewhere":         {plain, func(*mailer) {}, passed},
		"STARTTLS":                 {startTLS, func(*mailer) {}, sent},
		"implicit TLS":             {implicit, func(h *mailer) { h.server.Scheme = "smtps" }, sent},
		"an untrusted certificate": {startTLS, func(h *mailer) { h.tls.RootCAs = x509.NewCertPool() }, passed},
		"a wrong password":         {startTLS, func(h *mailer) { h.Password = "wrong" }, passed},
		"a busy mailbox":           {startTLS, func(h *mailer) { h.To = []string{"busy@example.org"} }, retried},
		"no such mailbox":          {startTLS, func(h *mailer) { h.To = []string{"gone@example.org"} }, passed},
	} {
		hook, err := Mail(MailOptions{
			To: []string{"Desk <desk@example.org>"}, Server: "smtp://" + mailtest.User + "@" + c.server.Addr, Password: mailtest.Password,
			Compose: func(Message) (string, string, error) { return "Größe", "a\n.\nb", nil },
		})
		treetest.Must(t, err)
		h, _ := hook.(mailer)
		h.local, h.tls.RootCAs = false, roots
		c.change(&h)
		err = h.Tell(t.Context(), Message{ID: "d.a", notes: t.TempDir()})
		mails := c.server.Take()
		if !map[string]bool{sent: err == nil, retried: fault.Later.Has(err), passed: errors.Is(err, errRetryable)}[c.want] || (len(mails) == 1) != (c.want == sent) {
			t.Errorf("%s gives %d mails and %v, want it %s", name, len(mails), err, c.want)
		}
		for _, m := range mails {
			if m.Subject != "Größe" || m.Text != "a\r\n.\r\nb\r\n" || m.Encrypted != (c.server != plain) {
				t.Errorf("%s gives %+v", name, m)
			}
		}
	}
}
