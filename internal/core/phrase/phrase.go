// Package phrase judges and makes the passphrases of links, against someone who guesses offline.
package phrase

import (
	"crypto/rand"
	"math"
	"strings"
	"unicode"

	"github.com/trustelem/zxcvbn/frequency"

	"baton/internal/core/fault"
)

const (
	leastChars = 16
	// leastBits takes a million cores decades, at the cost that a link puts on each guess.
	leastBits = 50
	// judgedChars bounds the work. What follows them counts for nothing.
	judgedChars = 128
	// joinBits is what a guesser pays to learn what kind of part comes next.
	joinBits = 2
)

// New returns a passphrase of 80 random bits, in groups that can be read out.
func New() string {
	for {
		random := strings.ToLower(rand.Text())
		if made := strings.Join([]string{random[:4], random[4:8], random[8:12], random[12:16]}, "-"); Check(made) == nil {
			return made
		}
	}
}

// Check refuses a weak passphrase, with class [fault.Usage].
func Check(passphrase string) error {
	chars := []rune(strings.ToLower(passphrase))
	if len(chars) >= leastChars && bits(chars[:min(len(chars), judgedChars)]) >= leastBits {
		return nil
	}
	return fault.WithHint(fault.Usage.Errorf("the passphrase is too easy to guess for someone who has the link: it needs at least %d characters, such as five unrelated words", leastChars),
		"`baton passphrase` makes a good one")
}

// bits returns the cost of the cheapest way to guess chars, part by part.
func bits(chars []rune) float64 {
	ranks := ranksIn(unleet(string(chars)))
	least := make([]float64, len(chars)+1) // by the length of the start that is guessed
	for end := 1; end <= len(chars); end++ {
		least[end] = least[end-1] + charBits(chars[end-1])
		for start := range end - 2 {
			part := string(chars[start:end])
			guesses, known := ranks[unleet(part)]
			if strings.Contains(string(chars[:end-1]), part) || strings.Contains(runs, part) {
				guesses, known = len(chars), true
			}
			if known {
				least[end] = min(least[end], least[start]+math.Log2(float64(guesses))+joinBits)
			}
		}
	}
	return least[len(chars)]
}

// runs are what fingers type by themselves.
const runs = "abcdefghijklmnopqrstuvwxyz zyxwvutsrqponmlkjihgfedcba 01234567890 09876543210 " +
	"qwertyuiopasdfghjklzxcvbnm mnbvcxzlkjhgfdsapoiuytrewq qwertzuiop azertyuiop 1qaz2wsx3edc4rfv5tgb6yhn7ujm 1q2w3e4r5t6y7u8i9o0p !@#$%^&*()"

var unleet = strings.NewReplacer("@", "a", "4", "a", "3", "e", "1", "i", "!", "i", "0", "o", "$", "s", "5", "s", "7", "t").Replace

// ranksIn returns how common the words, names and passwords in text are. It uses only the
// lists of zxcvbn, whose own matcher would cost every command 70 ms and 10 MB at its start.
func ranksIn(text string) map[string]int {
	ranks := map[string]int{}
	for _, list := range frequency.FrequencyLists {
		for i, word := range list {
			word = unleet(word)
			if old, seen := ranks[word]; (!seen || i < old) && strings.Contains(text, word) {
				ranks[word] = i + 1
			}
		}
	}
	return ranks
}

func charBits(char rune) float64 {
	switch {
	case strings.ContainsRune(" -_.,", char):
		return 1
	case unicode.IsDigit(char):
		return math.Log2(10)
	}
	return math.Log2(26)
}
