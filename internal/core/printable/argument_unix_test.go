//go:build unix

package printable_test

import (
	"math/rand/v2"
	"os/exec"
	"strings"
	"testing"

	"baton/internal/core/printable"
)

func TestAShellReadsAnArgumentAsItWas(t *testing.T) {
	texts, alphabet, random := []string{"~$*", "fee $500.pdf", `Reel \[v2\]`}, []rune("$`!\"'\\*[ é5"), rand.New(rand.NewPCG(1, 2))
	for range 500 {
		text := make([]rune, 1+random.IntN(5))
		for i := range text {
			text[i] = alphabet[random.IntN(len(alphabet))]
		}
		texts = append(texts, string(text))
	}
	script := []string{`printf '%s\n'`}
	for _, text := range texts {
		script = append(script, printable.Argument(text))
	}
	got, err := exec.CommandContext(t.Context(), "sh", "-c", strings.Join(script, " ")).Output()
	if want := strings.Join(texts, "\n") + "\n"; err != nil || string(got) != want {
		t.Errorf("got %q, %v; want %q", got, err, want)
	}
}
