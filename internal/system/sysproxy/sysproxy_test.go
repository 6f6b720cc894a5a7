package sysproxy

import "testing"

func TestTheSettingsOfAMacAreRead(t *testing.T) {
	const scoped = "  __SCOPED__ : <dictionary> {\n    en5 : <dictionary> {\n      HTTPSEnable : 1\n      HTTPSPort : 1\n      HTTPSProxy : other\n    }\n  }\n}\n"
	for settings, want := range map[string]string{
		"  HTTPSEnable : 1\n  HTTPSPort : 3128\n  HTTPSProxy : proxy.example\n": "proxy.example:3128",
		"  HTTPSEnable : 0\n  HTTPSPort : 3128\n  HTTPSProxy : proxy.example\n": "",
		"  HTTPEnable : 1\n  HTTPPort : 3128\n  HTTPProxy : proxy.example\n":    "",
	} {
		if got := fromScutil("<dictionary> {\n" + settings + scoped); got != want {
			t.Errorf("%q gives %q", settings, got)
		}
	}
}
