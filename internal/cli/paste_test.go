package cli

import (
	"errors"
	"io"
	"strings"
	"testing"

	"baton/internal/cli/program"
	"baton/internal/core/network"
)

// keyboard gives each burst in a read of its own, with no pause between them, and then fails where a terminal would wait.
func keyboard(bursts ...string) (_ io.Reader, goesOn func() bool) {
	var readers []io.Reader
	var last *strings.Reader
	for _, burst := range bursts {
		last = strings.NewReader(burst)
		readers = append(readers, last)
	}
	return io.MultiReader(readers...), func() bool { return last.Len() > 0 }
}

func TestAPasteThatArrivesLineByLineIsReadToItsEnd(t *testing.T) {
	link := network.DeliveryLink{Locator: network.Locator{Addrs: []string{"a.example:1"}}}.Secret()
	got, err := readPaste(keyboard("Hello,\r", "\r", link+"\r", "\r", "Yours\r"))
	if want := "Hello,\n\n" + link + "\n\nYours\n"; err != nil || string(got) != want {
		t.Errorf("got %q, %v", got, err)
	}
}

func TestAPasteEndsAtTheUsersEnter(t *testing.T) {
	link := network.DeliveryLink{Locator: network.Locator{Addrs: []string{"a.example:1"}}}.Secret()
	for name, bursts := range map[string][]string{
		"and then Enter":    {link, "\r"},
		"with its line end": {link + "\r"},
		"in a message":      {"Hello,\r\r", link[:70] + "\r", link[70:] + "\r\rYours", "\r"},
		"and then Ctrl-D":   {link, ctrlD},
	} {
		if got, err := readPaste(keyboard(bursts...)); err != nil || !network.HasWholeLink(string(got)) {
			t.Errorf("a link %s: %v", name, err)
		}
	}
	if got, err := readPaste(keyboard(link[:70], "\r")); err != nil || string(got) != link[:70]+"\n" {
		t.Errorf("half a link: got %q, %v", got, err)
	}
	if _, err := readPaste(keyboard(link, ctrlC)); !errors.Is(err, program.ErrInterrupted) {
		t.Errorf("Ctrl-C: %v", err)
	}
}
