package baton

import (
	"strings"
	"testing"
)

func TestAnEventGivesNoSizeThatIsUnknown(t *testing.T) {
	for size, e := range map[string]Event{
		"":          {Delivery: DeliveryID{1}},
		`"bytes":0`: {Delivery: DeliveryID{1}, Root: "sealed"},
		`"bytes":7`: {Delivery: DeliveryID{1}, Bytes: 7},
	} {
		line, err := e.JSON()
		if err != nil || !strings.Contains(string(line), size) || strings.Contains(string(line), `"bytes"`) != (size != "") {
			t.Errorf("want the size %q in %s: %v", size, line, err)
		}
	}
}
