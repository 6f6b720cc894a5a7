package baton

import (
	"strings"
	"testing"

	"baton/internal/home/notify"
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

func TestAnEventKeepsItsSizeInTheOutbox(t *testing.T) {
	for size, want := range map[int64]string{3e6: "3.0 MB", 0: "unknown size"} {
		body, err := Event{Delivery: DeliveryID(deliveryID{1}), Bytes: size}.JSON()
		if err != nil {
			t.Fatal(err)
		}
		if e, err := eventIn(notify.Message{Body: body}); err != nil || e.Bytes != size {
			t.Errorf("%d bytes come back as %d, %v", size, e.Bytes, err)
		}
		if _, text, err := (Mail{}).compose(notify.Message{Body: body}); err != nil || !strings.Contains(text, want) {
			t.Errorf("the mail about %d bytes is %q, %v", size, text, err)
		}
	}
}
