package record_test

import (
	"errors"
	"fmt"
	"testing"

	"baton/internal/core/record"
	"baton/internal/core/signed"
	"baton/internal/core/statement"
	"baton/internal/lab/kit/recordtest"
)

// A link's owner signs beside the link's key, once that is named as a person.
func TestAKeyThatIsBothALinkAndAPersonCountsTwice(t *testing.T) {
	s := newScene(5, statement.Offer{})
	var links []signed.Message
	var key *recordtest.Member
	for i := range statement.MaxRecipients {
		key = &recordtest.Member{Key: recordtest.Key(fmt.Sprint("link ", i))}
		links = append(links, s.NameAs(key, statement.Recipients{Link: fmt.Sprint(i)}))
	}
	rs, err := record.ReplicaState{Set: s.Set()}.VoteAll(links, 0)
	if err != nil {
		t.Fatal(err)
	}
	if _, err := rs.Vote(s.Name(key), 0); !errors.Is(err, record.ErrConflict) {
		t.Errorf("one more signer: %v", err)
	}
	if _, err := rs.Vote(s.NameAs(key, statement.Recipients{Link: "again"}), 0); err != nil {
		t.Errorf("the same link again: %v", err)
	}
}
