//go:build linux

package browser

import (
	"encoding/base64"
	"encoding/json"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"

	ct "baton/internal/lab/kit/clustertest"
)

// A firefox is a [driver].
type firefox struct {
	*remote
	tab string
}

// startFirefox takes the address of an HTTP proxy, or "".
func startFirefox(t testing.TB, proxy string) driver {
	ct.NeedPrograms(t, "firefox-esr")
	f := &firefox{remote: newRemote(t)}
	settings := object{
		"browser.download.folderList": 2, "browser.download.dir": f.downloads, "browser.download.alwaysOpenPanel": false,
		"network.dns.disabled": true, "intl.accept_languages": "en-US",
	}
	if host, port, err := net.SplitHostPort(proxy); err == nil {
		settings["network.proxy.type"], settings["network.proxy.allow_hijacking_localhost"] = 1, true
		settings["network.proxy.http"], settings["network.proxy.http_port"] = host, json.Number(port)
	}
	var lines strings.Builder
	for name, value := range settings {
		fmt.Fprintf(&lines, "user_pref(%q, %s);\n", name, ct.Must(json.Marshal(value))(t))
	}
	ct.Check(t, os.WriteFile(filepath.Join(f.profile, "user.js"), []byte(lines.String()), 0o644))
	f.start("firefox-esr", []string{"--headless", "--no-remote", "--profile", f.profile, "--remote-debugging-port", "0"}, "WebDriverBiDiServer.json", func(text []byte) string {
		var server struct {
			Port int `json:"ws_port"`
		}
		_ = json.Unmarshal(text, &server) // it may be half written, and is then read again
		return fmt.Sprintf("ws://127.0.0.1:%d/session", server.Port)
	})
	f.call("", "session.new", object{"capabilities": object{}}, nil)
	return f
}

func (f *firefox) browser() *remote { return f.remote }

func (f *firefox) newTab(address string) {
	if f.tab != "" {
		f.call("", "browsingContext.close", object{"context": f.tab}, nil)
	}
	var made struct{ Context string }
	f.call("", "browsingContext.create", object{"type": "tab"}, &made)
	f.tab = made.Context
	f.call("", "browsingContext.navigate", object{"context": f.tab, "url": address, "wait": "none"}, nil)
}

func (f *firefox) evaluate(script string) (got evaluation, _ error) {
	err := f.try("", "script.evaluate", object{"expression": script, "target": object{"context": f.tab}, "awaitPromise": false}, &got)
	return got, err
}

func (f *firefox) eval(script string) (string, error) {
	got, err := f.evaluate(script)
	return got.Result.Value, err
}

func (f *firefox) press(keys string) {
	var actions []object
	for _, key := range strings.NewReplacer("\n", "\ue007", "\t", "\ue004", "↓", "\ue015").Replace(keys) {
		actions = append(actions, object{"type": "keyDown", "value": string(key)}, object{"type": "keyUp", "value": string(key)})
	}
	f.call("", "input.performActions", object{"context": f.tab, "actions": []object{{"type": "key", "id": "keyboard", "actions": actions}}}, nil)
}

func (f *firefox) chooseFile(path string) {
	var got struct{ Result struct{ SharedID string } }
	f.call("", "script.evaluate", object{"expression": fileInput, "target": object{"context": f.tab}, "awaitPromise": false}, &got)
	f.call("", "input.setFiles", object{"context": f.tab, "element": object{"sharedId": got.Result.SharedID}, "files": []string{path}}, nil)
}

func (f *firefox) picture() []byte {
	var got struct{ Data string }
	f.call("", "browsingContext.captureScreenshot", object{"context": f.tab}, &got)
	return ct.Must(base64.StdEncoding.DecodeString(got.Data))(f.t)
}
