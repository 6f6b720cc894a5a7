package chaos

import (
	"encoding/base64"
	"encoding/hex"
	"slices"
	"testing"
)

func TestSecretsAreFoundInEveryForm(t *testing.T) {
	const key = "\xfb\xffa key of some length\xfe"
	hidden := newSecrets()
	hidden.add("key", []byte(key))
	hidden.add("other", []byte("\xfb\xffa key that is nowhere"))
	for _, before := range []string{"", "x", "xy"} {
		data := []byte(before + key + "z")
		for _, text := range []string{string(data), hex.EncodeToString(data), base64.StdEncoding.EncodeToString(data), base64.URLEncoding.EncodeToString(data)} {
			if found := hidden.in([]byte(text)); !slices.Equal(found, []string{"key"}) {
				t.Errorf("found %q in %q", found, text)
			}
		}
	}
}
