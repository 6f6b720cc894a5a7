// Package long divides the tests into a quick run and a long one, which has them
// all. The long run is asked for with -tags long. A test that is picked with -run
// is run in full too, so that it is never skipped unseen.
package long

import (
	"flag"
	"fmt"
	"os"
	"regexp"
	"runtime/debug"
	"strings"
	"testing"
)

func wanted() bool { return tagged || flag.Lookup("test.run").Value.String() != "" }

// Only skips a test in the quick run, and never a benchmark.
func Only(t testing.TB) {
	t.Helper()
	if _, isBenchmark := t.(*testing.B); !isBenchmark && !wanted() {
		test, _, _ := strings.Cut(t.Name(), "/")
		leave(test)
		t.Skip("it is in the long run: -tags long")
	}
}

// Or returns full in the long run, and else quick: for seed := range long.Or(100, 10).
// Call it within a test.
func Or[T any](full, quick T) T {
	if wanted() {
		return full
	}
	leave(caller())
	return quick
}

var testFrame = regexp.MustCompile(`(?m)^baton\S*?\.(Test\w*)[.(]`)

// caller returns the test that calls, or a pattern for all if the stack does not tell.
func caller() string {
	if found := testFrame.FindAllSubmatch(debug.Stack(), -1); found != nil {
		return string(found[len(found)-1][1])
	}
	return ".*"
}

// folder is the package's. A test may change the working directory later.
var folder, _ = os.Getwd()

// leave notes a test in the file $BATON_TEST_LEFT, so that scripts/test-long need not repeat the others.
func leave(test string) {
	name := os.Getenv("BATON_TEST_LEFT")
	if name == "" {
		return
	}
	file, err := os.OpenFile(name, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err == nil {
		defer file.Close()
		_, err = fmt.Fprintf(file, "%s\t%s\n", folder, test)
	}
	if err != nil {
		panic(err) // or the long run would leave the test out
	}
}
