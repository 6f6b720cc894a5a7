package phrase_test

import (
	"strings"
	"testing"

	"baton/internal/core/fault"
	"baton/internal/core/phrase"
)

func TestWeakPassphrasesAreRefused(t *testing.T) {
	for _, weak := range []string{
		"", "hunter2", "Tr0ub4dor&3", "passwordpasswordpassword", "P@ssw0rd-P@ssw0rd!", "12345678901234567890", "qwertyuiopasdfghjkl",
		"abcdefghijklmnopqrstuvwxyz", strings.Repeat("a", 500), strings.Repeat("ab3", 60), "North Post 2027!!", "let me in please now", "iloveyou123456789", "this is my password",
	} {
		if !fault.Usage.Has(phrase.Check(weak)) {
			t.Errorf("%.30q is taken", weak)
		}
	}
	for _, good := range []string{
		"plum harbor violet anchor ninety", "correct horse battery staple", "Zwölf Möwen über grauem Hafenkran", "x7Qp-92vd-LLm4-8rtw", "七羽の鴎が灰色の港を越えて静かに飛ぶ", phrase.New(),
	} {
		if err := phrase.Check(good); err != nil {
			t.Errorf("%q is refused", good)
		}
	}
	if first, second := phrase.New(), phrase.New(); first == second {
		t.Error("two new passphrases are the same")
	}
}
