//go:build linux

package browser

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
)

// halfADownload gives the page's own service worker 3 MB of 9, so that no race decides where the download is cut.
const halfADownload = `(async () => {
	const { prepareDownloads, startDownload } = await import(new URL("downloads.js", document.querySelector("script[type=module]").src));
	const { port1, port2 } = new MessageChannel();
	await startDownload(await prepareDownloads(), { name: "master.mov", size: 9e6, port: port2 }, new AbortController().signal, () => {});
	for (let i = 0; i < 3; i++) port1.postMessage(new Uint8Array(1e6));
	window.port = port1;
})(), ""`

func TestADownloadFailsWhenItsPageGoes(t *testing.T) {
	c := ct.Start(t, cluster.Options{Relays: 3, Users: []string{"alice"}, Page: true})
	address := send(t, c, folderOf(t, "a.wav"), []string{"North"}, "--browser").Links[0].Link
	ways := map[string]func(user){
		"reload": func(u user) { _, _ = u.eval(`location.reload(), ""`) }, // the page may go before it answers
		"close":  func(u user) { u.newTab("about:blank") },
	}
	for name, start := range ct.InOrder(browsers) {
		t.Run(name, func(t *testing.T) {
			u := user{t, start(t, "")}
			cut := 0
			for way, leave := range ct.InOrder(ways) {
				before := len(u.filledDownloads())
				u.newTab(address)
				u.see("a.wav")
				ct.Must(u.eval(halfADownload))(t)
				ct.Eventually(t, patience, func() error {
					if len(u.filledDownloads()) == before {
						return errors.New("the download has not begun")
					}
					return nil
				})
				leave(u)
				cut++
				ct.Eventually(t, 2*time.Minute, func() error {
					if _, isFirefox := u.driver.(*firefox); !isFirefox {
						return ct.Want("the files after a "+way, fmt.Sprint(u.filledDownloads()), "[]")
					}
					list, _ := os.ReadFile(filepath.Join(u.browser().profile, "downloads.json")) // it lists only unfinished downloads
					return ct.Want("the failed downloads after a "+way, bytes.Count(list, []byte(`"errorObj"`)), cut)
				})
				for _, name := range u.filledDownloads() {
					ct.Check(t, ct.Want("the kind of "+name, filepath.Ext(name), ".part"))
				}
			}
		})
	}
}

func (u user) filledDownloads() (names []string) {
	for _, entry := range ct.Must(os.ReadDir(u.browser().downloads))(u) {
		if info, err := os.Stat(filepath.Join(u.browser().downloads, entry.Name())); err == nil && info.Size() > 0 {
			names = append(names, entry.Name())
		}
	}
	return names
}
