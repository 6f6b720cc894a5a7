package home

import (
	"fmt"
	"strings"
	"testing"
)

func TestNoOtherColumnStandsInForTheNames(t *testing.T) {
	for _, text := range []string{"Baton ID;Role\n$C;grade", "Role,Company,ID\ngrade,Acme,$C"} {
		people, err := book.parseList(spelled.Replace(text))
		if err != nil || len(people) != 1 {
			t.Fatalf("%q gives %v and %v, though it says whom to send to", text, people, err)
		}
		if added, err := (Contacts{}).Import(people); !strings.Contains(fmt.Sprint(err), "no Name column") {
			t.Errorf("importing %q gives %v and %v", text, added, err)
		}
	}
}
