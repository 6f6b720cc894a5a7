package listing

import (
	"regexp"
	"strings"
)

// shellClass matches an escaped character, or a class as a shell reads it: any negation, and then its members, of which the first may be a ].
var shellClass = regexp.MustCompile(`(?s)\\.|\[([!^]?)((?:\]|\[:[a-z]+:\]|\\.|[^\]\\])(?:\[:[a-z]+:\]|\\.|[^\]\\])*)\]`)

// classMember matches a named class, or a character and any end of its range.
var classMember = regexp.MustCompile(`(?s)\[:[a-z]+:\]|\\?(.)(?:-\\?(.))?`)

var namedClasses = map[string]string{
	"[:digit:]": "0-9", "[:xdigit:]": "0-9a-fA-F", "[:lower:]": "a-z", "[:upper:]": "A-Z", "[:alpha:]": "a-zA-Z", "[:alnum:]": "0-9a-zA-Z",
	"[:blank:]": " \t", "[:space:]": " \t-\r", "[:punct:]": "!-/:-@[-`{-~", "[:cntrl:]": "\x00-\x1f\x7f", "[:graph:]": "!-~", "[:print:]": " -~",
}

// respell returns a shell's pattern in the syntax of [path.Match], whose classes are stricter.
func respell(glob string) string {
	return shellClass.ReplaceAllStringFunc(glob, func(found string) string {
		parts := shellClass.FindStringSubmatch(found)
		if parts[2] == "" {
			return found
		}
		var class strings.Builder
		if class.WriteString("["); parts[1] != "" {
			class.WriteString("^")
		}
		for _, member := range classMember.FindAllStringSubmatch(parts[2], -1) {
			switch first, last := member[1], member[2]; {
			case first == "":
				class.WriteString(namedClasses[member[0]])
			case last == "":
				class.WriteString(`\` + first)
			default:
				class.WriteString(`\` + first + `-\` + last)
			}
		}
		return class.String() + "]"
	})
}
