package dest

import (
	"errors"
	"fmt"
	"maps"
	"testing"

	"baton/internal/lab/kit/treetest"
)

func TestOneConsentCoversTheFilesOfTheRightSize(t *testing.T) {
	for _, doubtful := range []int{1, fewDoubts + 1} { // named, and only counted
		sent, there := files{"film/short": "1111", "film/same": "2222"}, files{"film/short": "1", "film/same": "2222", "film/mine": "m"}
		for i := range doubtful {
			sent[fmt.Sprint("film/other", i)], there[fmt.Sprint("film/other", i)] = "3333", "XXXX"
		}
		p, out := pack(t, sent), treetest.Write(t, t.TempDir(), there)
		_, err := Open(t.Context(), out, p.listing, Options{})
		refused(t, err, "film/short", "in the way too if their content differs")
		refusal, _ := errors.AsType[*InTheWay](err)
		p.mustReceive(t, out, Options{Consent: Consent{Replace: refusal.Entries}}, disk{})
		maps.Copy(there, p.files)
		expect(t, out, there)
	}
}
