package cli

import (
	"strings"
	"testing"

	"baton"
)

func TestALinkThatFitsNoCommandLineComesWithAWayThatWorks(t *testing.T) {
	for size, want := range map[int]string{1500: "receive LINK", 128 << 10: "receive - "} {
		if text := linksText([]baton.Link{{Secret: strings.Repeat("a", size)}}); !strings.Contains(text, want) {
			t.Errorf("with a link of %d bytes it says %.200q", size, text)
		}
	}
}
