package listing

import "testing"

func TestABackslashPartsFoldersOnlyOnWindows(t *testing.T) {
	for _, c := range []struct {
		typed     string
		separator rune
		want      string // empty for a refusal
	}{
		{`audio\mix.wav`, '\\', "audio/mix.wav"}, {`.\reel1\*.dpx`, '\\', "./reel1/*.dpx"}, {`take\[1].wav`, '\\', ""},
		{`take\[1].wav`, '/', `take\[1].wav`},
	} {
		if got, err := withSlashes(c.typed, c.separator); got != c.want || (err != nil) != (c.want == "") {
			t.Errorf("%s with %c reads %q, %v", c.typed, c.separator, got, err)
		}
	}
}
