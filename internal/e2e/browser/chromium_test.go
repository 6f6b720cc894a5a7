//go:build linux

package browser

import (
	"encoding/base64"
	"os"
	"path/filepath"
	"strings"
	"testing"

	ct "baton/internal/lab/kit/clustertest"
)

// A chromium is a [driver].
type chromium struct {
	*remote
	target, session string
}

// startChromium takes the address of an HTTP proxy, or "".
func startChromium(t testing.TB, proxy string) driver {
	ct.NeedPrograms(t, "chromium")
	c := &chromium{remote: newRemote(t)}
	// A headless browser can't ask whether a page may write to a folder, so this profile has said yes.
	ct.Check(t, os.Mkdir(filepath.Join(c.profile, "Default"), 0o755))
	ct.Check(t, os.WriteFile(filepath.Join(c.profile, "Default", "Preferences"), []byte(`{"profile":{"default_content_setting_values":{"file_system_write_guard":1}}}`), 0o644))
	args := append(strings.Fields("--headless --no-sandbox --disable-gpu --disable-quic --no-first-run --disable-background-networking --disable-component-update "+
		"--disable-sync --disable-breakpad --lang=en-US --window-size=1100,900 --remote-debugging-port=0"), "--user-data-dir="+c.profile, "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1")
	if proxy != "" {
		args = append(args, "--proxy-server="+proxy, "--proxy-bypass-list=<-loopback>")
	}
	c.start("chromium", append(args, "about:blank"), "DevToolsActivePort", func(text []byte) string {
		return "ws://127.0.0.1:" + strings.Join(strings.Fields(string(text)), "")
	})
	c.call("", "Browser.setDownloadBehavior", object{"behavior": "allow", "downloadPath": c.downloads}, nil)
	return c
}

func (c *chromium) browser() *remote { return c.remote }

func (c *chromium) newTab(address string) {
	if c.target != "" {
		c.call("", "Target.closeTarget", object{"targetId": c.target}, nil)
	}
	var made struct{ TargetID, SessionID string }
	c.call("", "Target.createTarget", object{"url": "about:blank"}, &made)
	c.call("", "Target.attachToTarget", object{"targetId": made.TargetID, "flatten": true}, &made)
	c.target, c.session = made.TargetID, made.SessionID
	c.call(c.session, "Page.navigate", object{"url": address}, nil)
}

type evaluation struct {
	Result struct{ Value, ObjectID string }
}

func (c *chromium) eval(script string) (string, error) {
	var got evaluation
	err := c.try(c.session, "Runtime.evaluate", object{"expression": script}, &got)
	return got.Result.Value, err
}

func (c *chromium) press(keys string) {
	for _, key := range keys {
		event := object{"text": string(key)}
		switch key {
		case '\n':
			event = object{"key": "Enter", "windowsVirtualKeyCode": 13, "text": "\r"}
		case '↓':
			event = object{"key": "ArrowDown", "windowsVirtualKeyCode": 40}
		case '\t':
			event = object{"key": "Tab", "windowsVirtualKeyCode": 9}
		}
		for _, event["type"] = range []string{"keyDown", "keyUp"} {
			c.call(c.session, "Input.dispatchKeyEvent", event, nil)
		}
	}
}

func (c *chromium) chooseFile(path string) {
	var got evaluation
	c.call(c.session, "Runtime.evaluate", object{"expression": fileInput}, &got)
	c.call(c.session, "DOM.setFileInputFiles", object{"objectId": got.Result.ObjectID, "files": []string{path}}, nil)
}

func (c *chromium) picture() []byte {
	var got struct{ Data string }
	c.call(c.session, "Page.captureScreenshot", object{}, &got)
	return ct.Must(base64.StdEncoding.DecodeString(got.Data))(c.t)
}

// willPick makes the folder picker give path. No protocol drives that dialog, so the test drops the real folder on
// the page, which gives the same kind of handle.
func (c *chromium) willPick(path string) {
	ct.Must(c.eval(`ondragover = (event) => event.preventDefault();
		window.dropped = null;
		ondrop = async (event) => { event.preventDefault(); const folder = await event.dataTransfer.items[0].getAsFileSystemHandle(); dropped = folder; };
		showDirectoryPicker = async ({ mode }) => { await dropped.requestPermission({ mode }); return dropped; }; ""`))(c.t)
	ct.Eventually(c.t, patience, func() error { // a page that is not yet painted takes no drop
		for _, kind := range []string{"dragEnter", "dragOver", "drop"} {
			c.call(c.session, "Input.dispatchDragEvent", object{"type": kind, "x": 20, "y": 20, "data": object{"items": []any{}, "files": []string{path}, "dragOperationsMask": 1}}, nil)
		}
		return ct.Want("the dropped folder", ct.Must(c.eval("String(dropped?.name)"))(c.t), filepath.Base(path))
	})
}
