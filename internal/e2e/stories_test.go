package e2e

import (
	"context"
	"fmt"
	"os"
	"path"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/rogpeppe/go-internal/testscript"

	"baton/internal/cli/units"
	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
	"baton/internal/lab/kit/sample"
)

// storyTimeout bounds each command and each wait of a story.
const storyTimeout = 2 * time.Minute

// TestStories plays each script in testdata/stories on its own network: 4 relays
// and 5 record nodes at time scale 60. $NETWORK is the network's file, and
// $ALICE, $BOB and $CAROL are the users' ids. Beside testscript's commands:
//
//	alice|bob|carol|nobody ARGS  run baton as that user, expecting exit code 0
//	exits CODE USER ARGS         the same, expecting CODE
//	until REGEXP USER ARGS       repeat until standard output matches
//	field VAR NAME               set $VAR from the last JSON result
//	start VAR TEXT N             set $VAR to the first N characters of TEXT
//	invite USER FLAGS            give USER an empty home, and set $INVITE
//	random PATH SIZE             write a file of random bytes
//	same PATH PATH               compare two trees, modes and times too
//	crash NODE...                kill nodes
//	stored <|> SIZE              wait until the relays' disks hold less or more
func TestStories(t *testing.T) {
	t.Parallel()
	testscript.Run(t, testscript.Params{Dir: "testdata/stories", Setup: setUpStory, Cmds: storyCommands()})
}

type story struct {
	*testscript.TestScript
	*cluster.Cluster
	t testing.TB
}

type storyKey struct{}

func setUpStory(env *testscript.Env) error {
	t := env.T().(testing.TB)
	if slices.Contains([]string{"first_delivery", "cancel", "bad_receive"}, path.Base(t.Name())) {
		ct.Quick(t)
	}
	c := ct.Start(t, cluster.Options{Relays: 4, Users: []string{"alice", "bob", "carol"}, TimeScale: 60})
	env.Values[storyKey{}] = story{Cluster: c, t: t}
	env.Setenv("NETWORK", c.NetworkFile)
	for _, name := range []string{"alice", "bob", "carol"} {
		env.Setenv(strings.ToUpper(name), c.User(name).ID)
	}
	return nil
}

func storyCommands() map[string]func(*testscript.TestScript, bool, []string) {
	commands := map[string]func(*testscript.TestScript, bool, []string){}
	define := func(name string, run func(story, []string)) {
		commands[name] = func(ts *testscript.TestScript, negated bool, args []string) {
			if negated {
				ts.Fatalf("%s can't be negated", name)
			}
			s := ts.Value(storyKey{}).(story)
			s.TestScript = ts
			run(s, args)
		}
	}
	for _, user := range []string{"alice", "bob", "carol", "dave", "nobody"} {
		define(user, func(s story, args []string) { s.exits(append([]string{"0", user}, args...)) })
	}
	for name, run := range map[string]func(story, []string){
		"exits": story.exits, "until": story.until, "field": story.field, "start": story.start, "invite": story.invite,
		"random": story.random, "same": story.same, "crash": story.crash, "stored": story.stored,
	} {
		define(name, run)
	}
	return commands
}

func (s story) baton(user string, args []string) cluster.Result {
	ctx, cancel := context.WithTimeout(s.t.Context(), storyTimeout)
	defer cancel()
	return (&cluster.User{Binary: s.Binary, Home: filepath.Join(s.Dir, "users", user), Dir: s.MkAbs(".")}).Run(ctx, args...)
}

func (s story) show(run cluster.Result) {
	fmt.Fprint(s.Stdout(), run.Stdout)
	fmt.Fprint(s.Stderr(), run.Stderr)
}

func (s story) exits(args []string) {
	run := s.baton(args[1], args[2:])
	s.show(run)
	s.Check(ct.Want("the exit code", strconv.Itoa(run.Code), args[0]))
}

func (s story) await(what string, holds func() bool) {
	for deadline := time.Now().Add(storyTimeout); !holds(); time.Sleep(100 * time.Millisecond) {
		if time.Now().After(deadline) {
			s.Fatalf("gave up waiting for %s", what)
		}
	}
}

func (s story) until(args []string) {
	var run cluster.Result
	defer func() { s.show(run) }()
	s.await(args[0], func() bool {
		run = s.baton(args[1], args[2:])
		return regexp.MustCompile(args[0]).MatchString(run.Stdout)
	})
}

func (s story) field(args []string) {
	result, err := cluster.Last[map[string]any](cluster.Result{Args: []string{"story"}, Stdout: s.ReadFile("stdout")})
	s.Check(err)
	value, present := result[args[1]]
	if !present {
		s.Fatalf("the result has no field %q", args[1])
	}
	s.Setenv(args[0], fmt.Sprint(value))
}

func (s story) start(args []string) {
	n, err := strconv.Atoi(args[2])
	s.Check(err)
	s.Setenv(args[0], args[1][:n])
}

func (s story) invite(args []string) {
	s.Check(os.RemoveAll(filepath.Join(s.Dir, "users", args[0])))
	run := s.baton("nobody", append([]string{"network", "invite", "--dir", s.Dir, "--user", args[0]}, args[1:]...))
	s.Check(run.Err())
	s.Setenv("INVITE", strings.TrimSpace(run.Stdout))
}

func (s story) size(text string) int64 {
	var size units.Size
	s.Check(size.Set(text))
	return int64(size)
}

func (s story) random(args []string) { s.Check(sample.File(s.MkAbs(args[0]), s.size(args[1]), 1)) }

func (s story) same(args []string) {
	want, err := sample.Describe(s.MkAbs(args[0]))
	s.Check(err)
	s.Check(want.Check(s.MkAbs(args[1])))
}

func (s story) crash(names []string) {
	for _, name := range names {
		s.Check(s.Node(name).Kill())
	}
}

func (s story) stored(args []string) {
	s.await("the relays to hold "+strings.Join(args, " "), func() bool {
		return (cluster.DiskBytes(s.Relays()) < s.size(args[1])) == (args[0] == "<")
	})
}
