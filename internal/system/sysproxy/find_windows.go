package sysproxy

import (
	"cmp"
	"sync"

	"github.com/mattn/go-ieproxy"
)

func init() {
	var reading sync.Mutex // the library keeps the settings in a variable
	Find = func(addr string) string {
		reading.Lock()
		settings := ieproxy.ReloadConf()
		reading.Unlock()
		if proxy := settings.Automatic.FindProxyForURL("https://" + addr + "/"); proxy != "" || !settings.Static.Active {
			return proxy
		}
		return cmp.Or(settings.Static.Protocols["https"], settings.Static.Protocols[""])
	}
}
