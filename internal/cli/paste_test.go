package cli

import (
	"errors"
	"io"
	"strings"
	"testing"

	"baton/internal/cli/program"
	"baton/internal/core/network"
)

func TestAPasteEndsAtTheUsersEnter(t *testing.T) {
	link := network.DeliveryLink{Locator: network.Locator{Addrs: []string{"a.example:1"}}}.Secret()
	// keyboard gives each burst in a read of its own, and then fails where a terminal would wait.
	keyboard := func(bursts ...string) io.Reader {
		var readers []io.Reader
		for _, burst := range bursts {
			readers = append(readers, strings.NewReader(burst))
		}
		return io.MultiReader(readers...)
	}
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
