// Package sysproxy finds the proxy that the settings of Windows or macOS give to browsers.
package sysproxy

import (
	"context"
	"net"
	"regexp"
	"sync"
	"time"

	"baton/internal/system/wait"
)

// keptFor is how long an answer is cached. It saves most dials a search of the office's network, and still lets a
// laptop change networks.
const keptFor = time.Minute

// Find is nil on a system that has no such setting. It may take seconds. Only a test replaces it.
var Find func(addr string) string

type answer struct {
	proxy string
	found chan struct{}
}

var answers sync.Map // by address

// For returns the proxy for HTTPS to addr as HOST:PORT, or "".
func For(ctx context.Context, addr string) string {
	if Find == nil {
		return ""
	}
	entry, asked := answers.LoadOrStore(addr, &answer{found: make(chan struct{})})
	a := entry.(*answer)
	if !asked {
		go func() {
			a.proxy = Find(addr)
			close(a.found)
			time.AfterFunc(keptFor, func() { answers.Delete(addr) })
		}()
	}
	if wait.Until(ctx, a.found) != nil {
		return ""
	}
	return a.proxy
}

// scutilSetting matches the top level of the output, and not the settings of single interfaces.
var scutilSetting = regexp.MustCompile(`(?m)^  (HTTPS\w+) : (\S+)$`)

// fromScutil reads what `scutil --proxy` prints on macOS.
func fromScutil(output string) string {
	settings := map[string]string{}
	for _, match := range scutilSetting.FindAllStringSubmatch(output, -1) {
		settings[match[1]] = match[2]
	}
	if settings["HTTPSEnable"] != "1" {
		return ""
	}
	return net.JoinHostPort(settings["HTTPSProxy"], settings["HTTPSPort"])
}
