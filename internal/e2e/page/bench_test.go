package page

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
	"baton/internal/lab/kit/sample"
)

// A bench has the sender's and the recipient's page open.
type bench struct {
	*testing.B
	alice, bob       *cluster.User
	aliceTab, bobTab *tab
	aliceUI          *ct.UI
}

func newBench(b *testing.B) *bench {
	c := ct.Start(b, cluster.Options{Relays: 4})
	w := &bench{B: b, alice: c.User("alice"), bob: c.User("bob"), aliceTab: openBrowser(b), bobTab: openBrowser(b)}
	w.aliceUI = ct.StartUI(b, w.alice)
	w.aliceTab.open(w.aliceUI.Link(b))
	w.bobTab.open(ct.StartUI(b, w.bob).Link(b))
	return w
}

// timed returns the seconds, by the browser's clock, from a click until text shows.
func (b *tab) timed(label, text string) float64 {
	eval[bool](b, `window.timing = new Promise((resolve) => addEventListener("click", (e) => {
		const watch = new MutationObserver(() => {
			if (!document.querySelector("main").textContent.includes(`+quote(text)+`)) return;
			watch.disconnect();
			resolve((performance.now() - e.timeStamp) / 1000);
		});
		watch.observe(document.body, { childList: true, subtree: true });
	}, { once: true, capture: true })), true`)
	b.click(label)
	return eval[float64](b, "timing")
}

func (w *bench) prepareSend(source, title string) {
	w.aliceTab.click("New delivery")
	w.aliceTab.paste("place", source)
	w.aliceTab.paste("title", title)
	w.aliceTab.click("bob")
}

// BenchmarkPageAgainstCommandLine times the same work both ways, in turns.
func BenchmarkPageAgainstCommandLine(b *testing.B) {
	for _, input := range []struct {
		name  string
		write func(path string) error
	}{
		{"1MB", func(path string) error { return sample.File(path, 1e6, 1) }},
		{"1GB", func(path string) error { return sample.File(path, 1e9, 1) }},
		{"172800files", func(path string) error { return sample.Tree(path, 172_800, 172_800_000, 1) }},
	} {
		b.Run(input.name, func(b *testing.B) {
			w, source := newBench(b), filepath.Join(b.TempDir(), "source")
			ct.Check(b, input.write(source))
			for round := 0; b.Loop(); round++ {
				w.round(source, fmt.Sprint("round ", round))
			}
		})
	}
}

func (w *bench) round(source, title string) {
	out := w.TempDir()
	sent := ct.Must(w.alice.Send(w.Context(), source, "bob"))(w)
	shown := w.bob.Run(w.Context(), "show", sent.Delivery)
	got := ct.Must(w.bob.Receive(w.Context(), sent.Delivery, out))(w)
	ct.Check(w, os.RemoveAll(out))

	w.prepareSend(source, title)
	send := w.aliceTab.timed("Send", "safe to go offline")
	w.aliceTab.click("Remove")
	w.bobTab.click("Inbox")
	w.bobTab.see(title)
	show := w.bobTab.timed(title, "Choose all")
	w.bobTab.click("Receive all")
	w.bobTab.paste("place", out)
	receive := w.bobTab.timed("Receive", "receipt is on record")
	w.bobTab.click("Sent")
	ct.Check(w, os.RemoveAll(out))
	fmt.Printf("seconds, command line/page: send %.2f/%.2f, list %.2f/%.2f, receive %.2f/%.2f\n",
		sent.Run.Wall.Seconds(), send, shown.Wall.Seconds(), show, got.Run.Wall.Seconds(), receive)
}

// BenchmarkAFolderOfFrames times the page on 172,800 files in one folder.
func BenchmarkAFolderOfFrames(b *testing.B) {
	w, source := newBench(b), b.TempDir()
	for i := range 172_800 {
		ct.Check(b, os.WriteFile(filepath.Join(source, fmt.Sprintf("frame.%07d.dpx", i)), []byte{1}, 0o644))
	}
	ct.Must(w.alice.Send(b.Context(), source, "bob", "--title", "frames"))(b)
	for b.Loop() {
		w.bobTab.click("Inbox")
		w.bobTab.see("frames")
		open := w.bobTab.timed("frames", "1–200 of 172,800")
		next := w.bobTab.timed("Next", "201–400")
		all := w.bobTab.timed("Choose all", "172,800 files chosen")
		one := w.bobTab.timed("frame.0000203.dpx", "172,799 files chosen")
		fmt.Printf("seconds: open %.2f, next page %.2f, choose all %.2f, untick one %.2f\n", open, next, all, one)
	}
}

// BenchmarkSixSendsAtOnce reports the program's memory. It needs Linux.
func BenchmarkSixSendsAtOnce(b *testing.B) {
	w, source := newBench(b), filepath.Join(b.TempDir(), "source")
	ct.Check(b, sample.File(source, 300e6, 1))
	for b.Loop() {
		eval[bool](w.aliceTab, `import("/api.js").then(({ post }) => Promise.all([1, 2, 3, 4, 5, 6].map((days) =>
			post("send", { places: [{ text: `+quote(source)+` }], to: { people: ["bob"] }, copies: 3, expires: days * 86400 })))).then(Boolean)`)
		w.aliceTab.click("Transfers")
		w.aliceTab.until(`document.querySelectorAll("[data-state=done]").length === 6`)
		time.Sleep(2 * time.Second)
		status := ct.Must(os.ReadFile(fmt.Sprintf("/proc/%d/status", w.aliceUI.PID())))(b)
		fmt.Println(strings.Join(regexp.MustCompile(`Vm(HWM|RSS):.*`).FindAllString(string(status), -1), ", "))
	}
}
