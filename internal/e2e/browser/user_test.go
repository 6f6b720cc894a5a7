//go:build linux

package browser

import (
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	ct "baton/internal/lab/kit/clustertest"
)

var shots = flag.String("shots", "", "save pictures of the page in this folder")

// A driver is a real browser with one tab.
type driver interface {
	browser() *remote
	// newTab closes the tab, whatever it is doing, and opens another.
	newTab(address string)
	// eval runs a script whose result is a string. It fails while the tab has no page.
	eval(script string) (string, error)
	press(keys string)
	// chooseFile answers the page's dialog for a file.
	chooseFile(path string)
	picture() []byte
}

const fileInput = `document.querySelector("input[type=file]")`

var browsers = map[string]func(t testing.TB, proxy string) driver{"chromium": startChromium, "firefox": startFirefox}

// A user works the page by its words, and with the keyboard alone.
type user struct {
	testing.TB
	driver
}

// see waits until the page says all the texts. It fails at once if the page has stopped.
func (u user) see(texts ...string) {
	u.Helper()
	for began := time.Now(); len(texts) > 0; time.Sleep(20 * time.Millisecond) {
		page, err := u.eval("document.body?.innerText ?? ''")
		for len(texts) > 0 && strings.Contains(page, texts[0]) {
			texts = texts[1:]
		}
		if len(texts) > 0 && (time.Since(began) > patience || strings.Contains(page, "This page has stopped") || strings.Contains(page, "can't be opened here") || strings.Contains(page, "the page in") || strings.Contains(page, "without the page")) {
			u.Fatalf("the page does not say %q (%v), but:\n%s", texts[0], err, page)
		}
	}
}

func (u user) push(label string) {
	u.Helper()
	u.tabTo(label)
	u.press("\n")
}

// tabTo moves the focus to the button with that label.
func (u user) tabTo(label string) {
	u.Helper()
	u.see(label)
	for range 20 {
		if focus := ct.Must(u.eval(`document.activeElement.tagName + document.activeElement.textContent`))(u); focus == "BUTTON"+label {
			return
		}
		u.press("\t")
	}
	u.Fatalf("the keyboard does not reach %q", label)
}

// downloaded waits until the browser has finished a download.
func (u user) downloaded(name string, size int64) string {
	u.Helper()
	path := filepath.Join(u.browser().downloads, name)
	ct.Eventually(u, patience, func() error {
		info, err := os.Stat(path)
		if err != nil {
			return err
		}
		return ct.Want("the download's size", info.Size(), size)
	})
	return path
}

// sameFiles compares names and bytes, since a browser keeps no modes or times.
func sameFiles(sent, saved string) error {
	if out, err := exec.Command("diff", "--recursive", "--brief", sent, saved).CombinedOutput(); err != nil {
		return fmt.Errorf("%w: %s", err, out)
	}
	return nil
}

func (u user) shoot(name string) {
	if *shots != "" {
		ct.Check(u, os.WriteFile(filepath.Join(*shots, fmt.Sprintf("%s-%s.png", filepath.Base(u.Name()), name)), u.picture(), 0o644))
	}
}
