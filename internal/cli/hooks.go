package cli

import (
	"errors"
	"os"
	"strings"

	"github.com/spf13/cobra"

	"baton"
	"baton/internal/core/fault"
	"baton/internal/core/printable"
	"baton/internal/system/textfile"
)

var hookFlagNames = []string{"exec", "webhook", "webhook-secret-file", "mail", "mail-from", "mail-events", "smtp", "smtp-password-file"}

// hookFlags are the hooks' flags that must be parsed, or read from files, to fill in [baton.Hooks].
type hookFlags struct {
	hooks                    *baton.Hooks
	secretFile, passwordFile string
	events                   []string
}

func addHookFlags(cmd *cobra.Command, hooks *baton.Hooks) *hookFlags {
	h, flags := &hookFlags{hooks: hooks}, cmd.Flags()
	hooks.Output = cmd.ErrOrStderr()
	flags.Var(&onlyOnce{to: &hooks.Exec}, "exec", "run `PROGRAM` on each event, which it gets as JSON on standard input")
	flags.Var(&onlyOnce{to: &hooks.Webhook}, "webhook", "post each event as JSON to `URL`, and retry until it is taken")
	flags.StringVar(&h.secretFile, "webhook-secret-file", "", "sign the posts with the secret in `FILE`, as Standard Webhooks does")
	flags.StringArrayVar(&hooks.Mail.To, "mail", nil, "mail each event to `ADDRESS`; may be repeated")
	flags.StringVar(&hooks.Mail.From, "mail-from", "", "send the mails from `ADDRESS`, instead of from the first that gets them")
	flags.StringArrayVar(&h.events, "mail-events", nil, "mail only these `EVENTS`, such as overdue,delivered")
	flags.StringVar(&hooks.Mail.Server, "smtp", "", "the mail server's `URL`: smtp://[USER@]HOST[:PORT], or smtps:// likewise")
	flags.StringVar(&h.passwordFile, "smtp-password-file", "", "sign in to the mail server with the password in `FILE`")
	return h
}

// onlyOnce is a flag whose second value would silently take the place of a hook.
type onlyOnce struct {
	to    *string
	given bool
}

func (o *onlyOnce) Set(text string) error {
	if o.given && text != *o.to {
		return errors.New("it may be given only once")
	}
	*o.to, o.given = text, true
	return nil
}

func (o *onlyOnce) String() string { return *o.to }
func (*onlyOnce) Type() string     { return "string" }

// read completes the hooks. Secrets come from files, since other users of a machine can see a command's arguments.
func (h *hookFlags) read(cmd *cobra.Command) (err error) {
	if err := refuseEmpty(hookFlagNames...)(cmd, nil); err != nil {
		return err
	}
	for _, events := range h.events {
		for kind := range strings.SplitSeq(events, ",") {
			h.hooks.Mail.Events = append(h.hooks.Mail.Events, baton.EventKind(strings.TrimSpace(kind)))
		}
	}
	if h.hooks.WebhookSecret, err = readSecret(h.secretFile); err == nil {
		h.hooks.Mail.Password, err = readSecret(h.passwordFile)
	}
	h.hooks.Mail.CurrentPassword = h.currentPassword
	return err
}

// currentPassword reads the password's file again. It returns "" if that fails, and for a pipe, which can be read only once.
func (h *hookFlags) currentPassword() (password string) {
	if info, err := os.Stat(h.passwordFile); err == nil && info.Mode().IsRegular() {
		password, _ = readSecret(h.passwordFile)
	}
	return password
}

// readSecret reads a secret from file. It returns "" if no file is named.
func readSecret(file string) (string, error) {
	const maxBytes = 4 << 10
	if file == "" {
		return "", nil
	}
	text, err := textfile.Read(file, maxBytes)
	if text = strings.TrimSpace(text); err == nil && text == "" {
		err = fault.Usage.Errorf("%s is empty", printable.Text(file))
	}
	return text, err
}
