package page

import (
	"cmp"
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/cdproto/browser"
	"github.com/chromedp/cdproto/emulation"
	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"

	ct "baton/internal/lab/kit/clustertest"
	"baton/internal/lab/kit/long"
)

var shots = flag.String("shots", "", "save screenshots in this folder")

// stepTimeout bounds one step in the browser.
const stepTimeout = 2 * time.Minute

// A tab drives Chromium as a user would: by the words on the page, with real
// clicks and keys.
type tab struct {
	t         testing.TB
	ctx       context.Context
	downloads string
}

func openBrowser(t testing.TB) *tab {
	t.Helper()
	long.Only(t)
	program, err := exec.LookPath("chromium")
	if err != nil {
		t.Skip("this test needs a browser, and there is no chromium on PATH")
	}
	options := append(chromedp.DefaultExecAllocatorOptions[:], chromedp.ExecPath(program), chromedp.DisableGPU, chromedp.StartTimeout(stepTimeout),
		chromedp.Flag("no-sandbox", os.Geteuid() == 0), chromedp.Flag("disable-quic", true), chromedp.Flag("disable-sync", true),
		chromedp.Flag("disable-background-networking", true), chromedp.Flag("disable-component-update", true),
		chromedp.Flag("host-resolver-rules", "MAP * ~NOTFOUND, EXCLUDE 127.0.0.1"), chromedp.Flag("lang", "en-US"))
	b := &tab{t: t, downloads: t.TempDir()}
	ctx, stopBrowser := chromedp.NewExecAllocator(context.Background(), options...)
	t.Cleanup(stopBrowser)
	ctx, _ = chromedp.NewContext(ctx)
	t.Cleanup(func() { // a browser that is killed leaves files behind, so only one that does not close is
		closing, cancel := context.WithTimeout(ctx, stepTimeout)
		defer cancel()
		_ = chromedp.Cancel(closing)
	})
	b.ctx = ctx
	ct.Check(t, chromedp.Do(ctx, chromedp.EmulateViewport(1280, 860)))
	ct.Must(chromedp.CallBrowser(ctx, browser.SetDownloadBehavior, browser.SetDownloadBehaviorParams{Behavior: "allow", DownloadPath: b.downloads}))(t)
	return b
}

func (b *tab) do(what string, steps ...chromedp.Action[chromedp.Void]) {
	b.t.Helper()
	ctx, cancel := context.WithTimeout(b.ctx, stepTimeout)
	defer cancel()
	if err := chromedp.Do(ctx, steps...); err != nil {
		b.t.Fatalf("%s: %v\nthe page says:\n%s", what, err, b.text())
	}
}

func eval[T any](b *tab, script string) T {
	b.t.Helper()
	return ct.Must(chromedp.Run(b.ctx, chromedp.Evaluate[T](script, chromedp.EvalAwaitPromise)))(b.t)
}

func (b *tab) text() string { return eval[string](b, "document.body.innerText") }

// open loads a page afresh. It has the page note its errors and breaches of its policy, and count the requests
// that [tab.catchUp] waits for.
func (b *tab) open(url string) {
	b.t.Helper()
	b.do("open", chromedp.Navigate("about:blank"), chromedp.Navigate(url))
	eval[bool](b, `window.faults = [];
		for (const name of ["error", "unhandledrejection", "securitypolicyviolation"])
			addEventListener(name, (e) => faults.push(String(e.message ?? e.reason ?? e.violatedDirective)));
		window.unanswered = 0;
		window.fetch = ((real) => (to, how) => {
			const made = real(to, how);
			if (/^.api.(me|contacts|folder|preview|transfers\/)/.test(to)) {
				unanswered++;
				made.then((answer) => answer.clone().text()).catch(() => {}).then(() => unanswered--);
			}
			return made;
		})(fetch);
		true`)
}

// catchUp waits until the page has changed its view, has the answers to its questions about this computer, and shows
// the transfers as they are. It does not wait for what the network has to answer, which a test may hold up.
func (b *tab) catchUp() {
	b.t.Helper()
	b.until(`location.protocol === "file:" || Promise.all([import("/api.js"), import("/board.js")]).then(async ([{ get }, { board }]) =>
		!window.unanswered && (await get("transfers")).version <= board.version && !window.unanswered)`)
}

// until waits for a script, or its promise, to be true.
func (b *tab) until(script string) {
	b.t.Helper()
	for began := time.Now(); !eval[bool](b, "Promise.resolve("+script+").then(Boolean)"); time.Sleep(10 * time.Millisecond) {
		if time.Since(began) > stepTimeout {
			b.t.Fatalf("never true: %s\nthe page says:\n%s", script, b.text())
		}
	}
	if faults := eval[[]string](b, "window.faults ?? []"); len(faults) > 0 {
		b.t.Fatalf("the page had faults: %q", faults)
	}
}

// on waits for an element, and returns what a function's body makes of it as el. The page can't change between the two.
func on[T any](b *tab, element, script string) T {
	b.t.Helper()
	b.until(`((el) => el && ((window.result = (() => { ` + script + ` })()), true))(` + element + `)`)
	return eval[T](b, "result")
}

func quote(text string) string {
	quoted, _ := json.Marshal(text)
	return string(quoted)
}

func (b *tab) see(texts ...string) {
	b.t.Helper()
	for _, text := range texts {
		b.until("document.body.innerText.includes(" + quote(text) + ")")
	}
}

// lack fails if the page says any of these now.
func (b *tab) lack(texts ...string) {
	b.t.Helper()
	page := b.text()
	for _, text := range texts {
		if strings.Contains(page, text) {
			b.t.Fatalf("the page says %q:\n%s", text, page)
		}
	}
}

// seeIn waits for one element that has all of texts.
func (b *tab) seeIn(selector string, texts ...string) {
	b.t.Helper()
	all, _ := json.Marshal(texts)
	b.until(fmt.Sprintf(`[...document.querySelectorAll(%s)].some((el) => %s.every((text) => el.innerText.includes(text)))`, quote(selector), all))
}

// count waits until so many elements match.
func (b *tab) count(selector string, n int) {
	b.t.Helper()
	b.until(fmt.Sprintf("document.querySelectorAll(%s).length === %d", quote(selector), n))
}

// confirm clicks a dialog's button, and waits for its work to be done.
func (b *tab) confirm(label string) {
	b.t.Helper()
	b.until(`document.querySelector("dialog[open]")`)
	eval[bool](b, `Boolean(window.asked = [...document.querySelectorAll("dialog[open]")].at(-1))`)
	b.click(label)
	b.until("!asked.open")
	b.catchUp()
}

// find is a script for the first shown control, in the top dialog if there is one.
func find(selector, test string) string {
	return fmt.Sprintf(`[...([...document.querySelectorAll("dialog[open]")].at(-1) ?? document).querySelectorAll(%s)].find((el) => el.checkVisibility() && (%s))`, quote(selector), test)
}

// click clicks the button, link or tick box with this label.
func (b *tab) click(label string) (at [2]float64) {
	b.t.Helper()
	control := find("button, a, summary, [type=checkbox]", "!el.disabled && [el.ariaLabel, el.dataset.name, el.textContent.trim()].includes("+quote(label)+")")
	// The layout may shift while parts of the page load, so a click that missed is made again.
	for hit := false; !hit; hit = eval[bool](b, "window.hit") {
		at = on[[2]float64](b, control, `el.scrollIntoView({block: "nearest"}); window.hit = false;
			removeEventListener("click", window.guard, true); // a miss may have made no click at all
			addEventListener("click", window.guard = (e) => { if (!(hit = el.contains(e.target))) { e.preventDefault(); e.stopPropagation(); } }, {capture: true, once: true});
			const r = el.getBoundingClientRect(); return [r.x + r.width/2, r.y + r.height/2]`)
		b.do("click "+label, chromedp.MouseClickXY(at[0], at[1]))
	}
	b.catchUp()
	return at
}

func field(name string) string {
	return find("input, textarea, select", "[el.name, el.ariaLabel].includes("+quote(name)+")")
}

// fill types into the field with this name or label, in place of what it holds. In a list it picks the option
// that begins so, without keys: after a pause of a second, the browser would take the next for a new beginning.
func (b *tab) fill(name, text string) {
	b.t.Helper()
	if on[bool](b, field(name), `el.focus(); el.select?.(); return el instanceof HTMLSelectElement`) {
		on[bool](b, field(name), `[...el.options].find((o) => !o.matches(":disabled") && !el.matches(":disabled") && o.text.startsWith(`+quote(text)+`)).selected = true;
			return ["input", "change"].every((type) => el.dispatchEvent(new Event(type, {bubbles: true})))`)
		return
	}
	b.do("type "+name, chromedp.KeyEvent(strings.ReplaceAll(cmp.Or(text, kb.Backspace), "\n", "\r")))
}

// paste is [tab.fill] in one stroke.
func (b *tab) paste(name, text string) {
	b.t.Helper()
	on[bool](b, field(name), `el.focus(); el.select(); return document.execCommand("insertText", false, `+quote(text)+`)`)
}

func (b *tab) value(name string) string {
	b.t.Helper()
	return on[string](b, field(name), "return el.value")
}

// download clicks, and returns the path of the file that arrives.
func (b *tab) download(label, name string) string {
	b.t.Helper()
	b.click(label)
	path := filepath.Join(b.downloads, name)
	ct.Eventually(b.t, stepTimeout, func() error {
		info, err := os.Stat(path)
		if err != nil {
			return err
		}
		return ct.Want("whether "+name+" is empty", info.Size() == 0, false) // the name can appear before the content
	})
	return path
}

// shoot checks that the page fits a phone's width. With -shots it saves that, and the page in light and in dark.
func (b *tab) shoot(name string) {
	b.t.Helper()
	b.do("narrow the window", chromedp.EmulateViewport(390, 860))
	b.until(`[document.documentElement, ...document.querySelectorAll(".card, dialog")].every((el) => el.scrollWidth <= el.clientWidth)`)
	b.until(`[...document.querySelectorAll(".transfer .body")].every((el) => el.clientWidth > 300)`)
	b.save(name+"-phone", "light")
	b.do("widen it again", chromedp.EmulateViewport(1280, 860))
	b.save(name+"-dark", "dark")
	b.save(name+"-light", "light")
}

func (b *tab) save(name, scheme string) {
	b.t.Helper()
	if *shots == "" {
		return
	}
	ct.Must(chromedp.Call(b.ctx, emulation.SetEmulatedMedia, emulation.SetEmulatedMediaParams{Features: []*emulation.MediaFeature{{Name: "prefers-color-scheme", Value: scheme}}}))(b.t)
	size := eval[[2]int64](b, `[innerWidth, document.querySelector("dialog") ? innerHeight : document.documentElement.scrollHeight]`)
	b.do("show all of the page", chromedp.EmulateViewport(size[0], size[1]))
	picture := ct.Must(chromedp.Run(b.ctx, chromedp.CaptureScreenshot()))(b.t)
	ct.Check(b.t, os.WriteFile(filepath.Join(*shots, name+".png"), picture, 0o644))
	b.do("restore the window", chromedp.EmulateViewport(size[0], 860))
}
