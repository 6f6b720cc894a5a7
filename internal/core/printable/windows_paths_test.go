package printable

import "testing"

func TestAWindowsPathIsShownAsItIsTyped(t *testing.T) {
	const path = `\\nas\in\Trailer v1`
	if got := escape(path+"\x1b", true); got != path+`\x1b` {
		t.Errorf("it is shown as %s", got)
	}
	if Plain(path) || !Plain("Trailer v1") {
		t.Error("a name with a backslash must be refused on every system, and one without on none")
	}
}
