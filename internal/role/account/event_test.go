package account

import (
	"strings"
	"testing"

	"baton/internal/core/identity"
	"baton/internal/core/record"
)

func TestWhatIsSoAgainIsToldAgain(t *testing.T) {
	signer := func(standing record.RecipientState, link bool) Recipient {
		return Recipient{ID: identity.ID{1}, State: record.Complete, Standing: standing, Link: link}
	}
	good, revoked := signer(record.Complete, false), signer(record.Revoked, false)
	var h History
	for _, step := range []struct {
		standing   record.State
		recipients []Recipient
		want       string
	}{
		{record.Delivered, []Recipient{good}, "signed delivered"},
		{record.InCustody, []Recipient{revoked}, "revoked"},
		{record.Delivered, []Recipient{good}, "signed delivered"},
		{record.InCustody, []Recipient{revoked}, "revoked"},
		{record.Delivered, []Recipient{revoked, signer(record.Complete, true)}, "signed delivered"}, // the same key, by a link
		{record.Cancelled, []Recipient{revoked, signer(record.Revoked, true)}, "revoked cancelled"},
	} {
		for _, want := range []string{step.want, ""} {
			var kinds []string
			for _, e := range (Viewer{}).Events(Status{Standing: step.standing, Recipients: step.recipients}, h) {
				if strings.Contains(strings.Join(h, " ")+" ", e.ID()+" ") {
					t.Errorf("the id %s is used twice", e.ID())
				}
				h, kinds = append(h, e.ID()), append(kinds, string(e.Kind))
			}
			if got := strings.Join(kinds, " "); got != want {
				t.Fatalf("got %q, want %q; the ids are %q", got, want, h)
			}
		}
	}
}

func TestATeamsSignatureIsToldAndTakenBack(t *testing.T) {
	const waiting, signed, revoked = record.Waiting, record.Complete, record.Revoked
	var h History
	for _, step := range []struct {
		standing         record.State
		team, bob, carol record.RecipientState
		want             string
	}{
		{record.Delivered, signed, signed, waiting, "signed delivered"},
		{record.InCustody, waiting, revoked, waiting, "revoked"},
		{record.Delivered, signed, signed, waiting, "signed delivered"},
		{record.Delivered, signed, signed, signed, "signed"},
		{record.Delivered, signed, revoked, signed, ""},
		{record.InCustody, revoked, revoked, revoked, "revoked"},
	} {
		team := Recipient{ID: identity.ID{1}, Standing: step.team, Team: []Recipient{{ID: identity.ID{1}, Standing: step.bob}, {ID: identity.ID{2}, Standing: step.carol}}}
		for _, want := range []string{step.want, ""} {
			var kinds []string
			for _, e := range (Viewer{}).Events(Status{Standing: step.standing, Recipients: []Recipient{team}}, h) {
				h, kinds = append(h, e.ID()), append(kinds, string(e.Kind))
			}
			if got := strings.Join(kinds, " "); got != want {
				t.Errorf("got %q, want %q; the ids are %q", got, want, h)
			}
		}
	}
}
