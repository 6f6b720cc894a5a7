package upgrade

import (
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
)

// A transcript is what a script may rely on, as it was seen of one program.
type transcript map[string]bool

func (t transcript) missingFrom(other transcript) []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(t)), func(fact string) bool { return other[fact] })
}

// A reader types the docs' commands in one folder. A line is a user's name and baton's arguments.
type reader struct {
	t           *testing.T
	binary, dir string
	vars        map[string]string
	seen        transcript
}

func play(t *testing.T, name, binary string, script func(*reader)) transcript {
	seen := transcript{}
	if !t.Run(name, func(t *testing.T) {
		script(&reader{t: t, binary: binary, dir: ct.MemoryDir(t), vars: map[string]string{}, seen: seen})
	}) {
		t.FailNow()
	}
	return seen
}

func (r *reader) path(name string) string   { return filepath.Join(r.dir, name) }
func (r *reader) lookUp(name string) string { return r.vars[name] }

func (r *reader) write(name, text string) {
	ct.Check(r.t, os.WriteFile(r.path(name), []byte(text), 0o700))
}

func (r *reader) read(name string) string {
	r.t.Helper()
	return string(ct.Must(os.ReadFile(r.path(name)))(r.t))
}

func (r *reader) start(ctx context.Context, line string) *cluster.Process {
	words := strings.Fields(os.Expand(line, r.lookUp))
	user := cluster.User{Binary: r.binary, Dir: r.dir, Home: r.path("users/" + words[0]), Env: []string{"BATON_PASSPHRASE_FILE=" + r.path("passphrase")}}
	return user.Start(ctx, words[1:]...)
}

func (r *reader) serve(line string) *cluster.Process {
	node := r.start(r.t.Context(), line)
	r.t.Cleanup(func() { node.Kill() })
	return node
}

func (r *reader) run(line string) cluster.Result {
	ctx, cancel := context.WithTimeout(r.t.Context(), stepTimeout)
	defer cancel()
	return r.start(ctx, line).Wait()
}

func (r *reader) text(line string) string {
	r.t.Helper()
	run := r.run(line)
	ct.Check(r.t, run.Err())
	return strings.TrimSpace(run.Stdout)
}

func (r *reader) await(line, phrase string) {
	r.t.Helper()
	ct.Eventually(r.t, stepTimeout, func() error {
		out := r.run(line).Stdout
		return ct.Want(fmt.Sprintf("%q in %q", phrase, out), strings.Contains(out, phrase), true)
	})
}

// json runs a line with --json, wants an exit code, and notes the shape of the output.
func (r *reader) json(code int, line string) string {
	r.t.Helper()
	run := r.run(line + " --json")
	if run.Code != code {
		r.t.Errorf("want exit code %d, got %v", code, &cluster.ExitError{Result: run})
	}
	r.shape(line, run.Stdout)
	return run.Stdout
}

func (r *reader) all(lines ...string) {
	r.t.Helper()
	for _, line := range lines {
		r.json(0, line)
	}
}

// keep sets a variable to a field of a result.
func (r *reader) keep(name, field, output string) {
	r.t.Helper()
	r.vars[name] = fmt.Sprint(ct.Must(cluster.Last[map[string]any](cluster.Result{Args: []string{name}, Stdout: output}))(r.t)[field])
}

func (r *reader) facts(about string, facts ...string) {
	for _, fact := range facts {
		r.seen[about+": "+fact] = true
	}
}

// shape notes each key of some JSON values with its type, or with its value if that is the same in every run.
func (r *reader) shape(about, output string) {
	r.t.Helper()
	steady := []string{"type", "event", "state", "my_state", "kind", "complete", "copies", "files", "title", "note", "protected", "key_collected", "role"}
	var note func(path, key string, value any)
	note = func(path, key string, value any) {
		switch value := value.(type) {
		case map[string]any:
			for key, member := range value {
				note(path+"."+key, key, member)
			}
		case []any:
			for _, element := range value {
				note(path+"[]", key, element)
			}
		default:
			if r.facts(about, fmt.Sprintf("%s is a %T", path, value)); slices.Contains(steady, key) {
				r.facts(about, fmt.Sprint(path, " = ", value))
			}
		}
	}
	for decoder := json.NewDecoder(strings.NewReader(output)); decoder.More(); {
		var object map[string]any
		ct.Check(r.t, decoder.Decode(&object))
		note(fmt.Sprint(object["type"], "/", object["event"]), "", object)
	}
}
