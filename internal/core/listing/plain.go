package listing

import (
	"regexp"
	"slices"
	"strings"
)

// A PlainReading is a pattern in which one step's special characters stand for themselves, as in a folder "Reel [v2]".
type PlainReading struct {
	Whole, Start Pattern // Start ends with that step
	// AsPlain and AsWild can be typed to get just this reading, or just the shell's. AsWild is "" if the step has no
	// plain letter or digit.
	AsPlain, AsWild string
}

var (
	plainBrackets = strings.NewReplacer("[", "[[]", `\`, `\\`)
	plainStep     = strings.NewReplacer("[", "[[]", `\`, `\\`, "*", "[*]", "?", "[?]")
	tokenOrLetter = regexp.MustCompile(token.String() + `|[\pL\pN]`)
)

// PlainReadings returns, for each step with special characters, the reading in which all of them are plain, and the
// one in which * and ? are still wildcards.
func (p Pattern) PlainReadings() (all []PlainReading) {
	for i, s := range p.steps {
		for _, plain := range slices.Compact([]string{plainStep.Replace(s.text), plainBrackets.Replace(s.text)}) {
			if plain == s.text || s.text == anyFolders {
				continue
			}
			steps := slices.Clone(p.steps)
			steps[i].glob = globOf(plain)
			r := PlainReading{Whole: patternOf(steps), Start: patternOf(steps[:i+1]), AsPlain: p.typedWith(i, plain)}
			r.Whole.dotted, r.Start.dotted = p.dotted, p.dotted
			if wild := onlyWild(s.text); wild != "" {
				r.AsWild = p.typedWith(i, wild)
			}
			all = append(all, r)
		}
	}
	return all
}

// onlyWild puts a step's first plain letter or digit in brackets, so that the name no longer spells the step.
func onlyWild(text string) string {
	for _, at := range tokenOrLetter.FindAllStringIndex(text, -1) {
		if found := text[at[0]:at[1]]; !token.MatchString(found) {
			return text[:at[0]] + "[" + found + "]" + text[at[1]:]
		}
	}
	return ""
}

// typedWith returns p as a user would type it, with another text for step i.
func (p Pattern) typedWith(i int, text string) string {
	if p.IsName() {
		return text
	}
	p.steps = slices.Clone(p.steps)
	if p.steps[i].text = text; p.dotted {
		return "./" + p.String()
	}
	return p.String()
}
