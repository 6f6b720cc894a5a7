package upgrade

import (
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"

	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
	"baton/internal/lab/kit/sample"
	"baton/internal/lab/lies/front"
)

// These are the commands of the user docs of format 1, with the changelog's steps for scripts.

// sendToRevoked runs a send to carol, who is revoked from the reel. This build needs a step of the changelog.
func (r *reader) sendToRevoked(line string) string {
	if r.binary != ct.Binary(r.t) {
		return r.json(0, line)
	}
	r.json(1, line)
	run := r.run(line + " --again --json")
	ct.Check(r.t, run.Err())
	r.shape(line, run.Stdout)
	return run.Stdout
}

func followTheGuide(r *reader) {
	t := r.t
	c := ct.Start(t, cluster.Options{Binary: r.binary, Relays: 4, Users: []string{"alice", "bob", "carol", "dave"}})
	ct.Check(t, os.Symlink(c.Dir, r.path("net")))
	ct.Check(t, os.Symlink(filepath.Join(c.Dir, "users"), r.path("users")))
	ct.Check(t, sample.Tree(r.path("reel"), 4, 100_000, 1))
	r.write("reel/a.mov", "picture")
	r.write("reel/a.tmp", "scratch")
	r.write("reel/.DS_Store", "view")
	ct.Check(t, os.Symlink("a.mov", r.path("reel/link")))
	r.vars["NET"], r.vars["BOB"], r.vars["CAROL"] = c.Dir, c.User("bob").ID, c.User("carol").ID

	keepAKeyAndContacts(r)
	r.keep("D", "delivery", r.json(0, "alice send reel --to bob --to carol --title Final --note Grade --expires 14d --keep 7d --exclude *.tmp --limit 200Mbit --copies 3"))
	r.keep("ROOT", "root", r.json(0, "alice status $D"))
	r.vars["START"], r.vars["NODE"] = r.vars["D"][:4], c.Records()[0].Addr
	r.all("bob inbox", "alice sent", "bob show $START", "alice status $ROOT --node $NODE", "alice custody $D", "bob custody $D",
		"bob receive $D --out part --only a.mov", "bob receive $D --out in --limit 25MB --mhl reel.mhl", "bob check $D in/reel --mhl later.mhl")
	r.facts("the hash list", regexp.MustCompile(`<\w+`).FindAllString(r.read("reel.mhl"), -1)...)
	r.write("in/reel/a.mov", "changed")
	r.json(4, "bob check $D in/reel")
	r.json(5, "bob check $D nowhere")
	r.json(5, "bob receive $D --out in")
	r.json(3, "dave receive $D --out in")
	r.json(3, "alice status 0123456789abcdef")
	r.json(2, "alice send reel --to nobody")
	r.json(2, "alice send reel --to bob --limit 200Mb")
	r.json(5, "alice send nowhere --to bob")
	r.json(75, "alice send reel --to bob --copies 5 --timeout 2s")
	r.json(75, "alice status $D --wait --timeout 2s")
	r.all("bob receive $D --out in --overwrite", "alice add $D --to dave", "alice revoke $D --to carol",
		"alice expire $D --expires 30d", "alice expire $D --keep 7d", "alice expire $D --expires 0", "dave receive $D --out daves", "alice status $D --wait",
		"alice proof $D --out reel.proof", "nobody verify reel.proof --network net/network.json",
		"alice report $D --out reel.html", "nobody report --proof reel.proof --network net/network.json --out offline.html")
	r.text("bob proof $D --out bobs.proof") // which now shows him alone
	for column, name := range strings.Split(strings.TrimSpace(strings.SplitN(r.read("reel.csv"), "\n", 2)[0]), ",") {
		r.facts("the report's CSV", fmt.Sprint(column, " ", name))
	}
	r.json(3, "carol receive $D --out carols")
	r.json(4, "nobody verify reel.mhl --network net/network.json")
	r.json(5, "alice report $D --out reel.proof")
	r.keep("D", "delivery", r.sendToRevoked("alice send reel/a.mov --to-file crew.csv"))
	r.all("alice cancel $D", "alice report $D")
	r.read("delivery-" + r.vars["D"][:12] + ".csv")
	if r.binary == ct.Binary(t) { // a step of the changelog
		r.json(3, "alice status $D --wait")
	} else {
		r.json(1, "alice status $D --wait")
	}
	r.json(3, "bob receive $D --out late")
	workUnattended(r)
	for _, shell := range []string{"bash", "zsh", "fish", "powershell"} {
		r.text("alice completion " + shell)
	}
	r.all("alice doctor", "nobody version", "nobody dev add --dir $NET --relays 1", "nobody network status --dir $NET", "nobody dev down --dir $NET")
	r.json(1, "alice doctor") // so that both programs give a hint, as either may on a busy machine
	r.shape("cluster.json", r.read("net/cluster.json"))
}

func keepAKeyAndContacts(r *reader) {
	r.write("passphrase", "correct horse battery\n")
	r.write("crew.csv", os.Expand("Crew for reel 1\nName;Baton ID;Role\nBob Müller;$BOB;grade\nCarol;$CAROL;sound\n", r.lookUp))
	r.write("invite.txt", r.text("nobody network invite --dir net --user erin --quota 20TB"))
	r.all("erin join invite.txt", "erin id", "erin key backup --out me.backup", "laptop key restore me.backup", "laptop key protect", "laptop key unprotect",
		"erin contact import crew.csv", "erin group add crew --file crew.csv", "erin group list", "erin group remove crew Carol", "erin group remove crew",
		"erin contact remove Carol", "erin contact add carol $CAROL", "erin contact list", "alice group add crew bob carol")
	r.facts("a plain id", fmt.Sprint(r.text("bob id") == r.vars["BOB"]))
	r.json(2, "erin contact add typo ${BOB}x")
	r.json(2, "frank join crew.csv")
}

func workUnattended(r *reader) {
	ct.Check(r.t, os.Symlink(filepath.Join(r.t.TempDir(), "hook.sh"), r.path("hook.sh"))) // a container may run no program from memory
	r.write("hook.sh", "#!/bin/sh\ncat >> events; echo >> events\n"+`env | sed -n "s/^\(BATON_[A-Z_]*\)=..*/$BATON_EVENT:\1/p" >> variables`+"\n")
	r.keep("D", "delivery", r.sendToRevoked("alice send reel --to @crew --title Watched"))
	r.all("dave send reel --to bob", "bob group add clients alice", "bob watch --from @clients --out ingest --mhl --exec ./hook.sh --once",
		"carol receive $D --out carols", "alice status $D --wait --exec ./hook.sh")
	r.shape("a hook's input", r.read("events"))
	r.facts("a hook's variables", strings.Fields(r.read("variables"))...)
	found := ct.Must(filepath.Glob(r.path("ingest/????-??-??_" + r.vars["D"][:12] + "/reel/a.mov")))(r.t)
	ct.Check(r.t, ct.Want("the watch's copies", len(found), 1))
}

func followTheOperatorsGuide(r *reader) {
	t := r.t
	const records, relays = 5, 4
	ct.Reserve(t, records+relays)
	spare := func(name string) { r.vars[name] = ct.Must(front.SpareAddr(t.Context()))(t) }
	for i := range records {
		spare("ADDR")
		r.write(fmt.Sprint(i, ".card"), r.text(fmt.Sprintf("nobody record init --dir record%d --addr $ADDR", i)))
	}
	r.all("nobody network init --dir net --name studios --private --time-scale 30 0.card 1.card 2.card 3.card 4.card")
	var nodes []*cluster.Process
	for i := range records {
		spare("RECORD")
		nodes = append(nodes, r.serve(fmt.Sprintf("nobody record run --dir record%d --network net/network.json --metrics $RECORD", i)))
	}
	for i := range relays {
		spare("ADDR")
		spare("RELAY")
		r.write("relay.invite", r.text(fmt.Sprintf("nobody network invite --dir net --relay v%d --region europe", i)))
		r.all(fmt.Sprintf("nobody relay init relay.invite --dir relay%d --addr $ADDR --capacity 1GB --uplink 100Mbit", i),
			fmt.Sprintf("nobody relay set --dir relay%d --capacity 2GB --upload-limit 80Mbit", i))
		nodes = append(nodes, r.serve(fmt.Sprintf("nobody relay run --dir relay%d --metrics $RELAY", i)))
		r.await(fmt.Sprintf("nobody relay status --dir relay%d", i), "listed")
	}
	r.await("nobody network status --dir net", "5 of 5 nodes up")
	r.await("nobody network status --dir net", "4 up")
	r.keep("INVITE", "invite", r.json(0, "nobody network invite --dir net --user studio --quota 20TB"))
	r.keep("ME", "id", r.json(0, "studio join $INVITE"))
	r.write("file", "picture")
	r.all("studio send file --to $ME", "nobody relay status --dir relay0", "nobody doctor --dir relay0", "nobody doctor --dir record0",
		"nobody network status --dir net --relays", "studio network status", "nobody network invites --dir net")
	for _, node := range []string{"RECORD", "RELAY"} {
		r.get(node, "/healthz")
		r.facts("the metrics of a "+node, regexp.MustCompile(`(?m)^baton_\w+ `).FindAllString(r.get(node, "/metrics"), -1)...) // labelled ones come and go
	}

	for at, role := range ct.InOrder(map[int]string{0: "record", records: "relay"}) {
		ct.Check(t, nodes[at].Signal(syscall.SIGTERM))
		ct.Check(t, nodes[at].Wait().Err())
		r.vars["ROLE"] = role
		ct.Check(t, os.Rename(r.path(role+"0/identity"), r.path("backup")))
		ct.Check(t, os.RemoveAll(r.path(role+"0")))
		ct.Check(t, os.Mkdir(r.path(role+"0"), 0o755))
		ct.Check(t, os.Rename(r.path("backup"), r.path(role+"0/identity")))
		r.json(5, "nobody $ROLE run --dir ${ROLE}0")
		r.json(1, "nobody doctor --dir "+role+"0") // so that both programs give a hint, as either may on a busy disk
		r.all("nobody $ROLE restore --dir ${ROLE}0")
		r.serve("nobody $ROLE run --dir ${ROLE}0")
	}
	r.await("nobody network status --dir net", "5 of 5 nodes up")
	r.all("nobody relay drain --dir relay1")
	ct.Check(t, nodes[records+1].Wait().Err())
	r.all("nobody relay drain --dir relay1 --cancel", "nobody network withdraw --dir net v1")
}

// readTheHelp notes every command and flag.
func readTheHelp(r *reader) {
	var read func(command string)
	read = func(command string) {
		help := r.text("nobody" + command + " --help")
		for _, flag := range regexp.MustCompile(`(?m)^ +(?:-\w, )?(--[\w-]+)`).FindAllStringSubmatch(help, -1) {
			r.facts("the flags of baton"+command, flag[1])
		}
		_, listed, _ := strings.Cut(help, " [command]\n")
		listed, _, _ = strings.Cut(listed, "Flags:")
		listed = regexp.MustCompile(`(?s)Examples:.*?\n\n`).ReplaceAllString(listed, "")
		for _, sub := range regexp.MustCompile(`(?m)^  ([a-z]+) +[A-Z]`).FindAllStringSubmatch(listed, -1) {
			read(command + " " + sub[1])
		}
	}
	read("")
}

// get returns a page of the node whose --metrics address is in a variable.
func (r *reader) get(node, path string) string {
	response := ct.Must(http.Get("http://" + r.vars[node] + path))(r.t) //nolint:bodyclose // it is, below
	defer response.Body.Close()
	ct.Check(r.t, ct.Want("the status of "+path, response.StatusCode, http.StatusOK))
	return string(ct.Must(io.ReadAll(response.Body))(r.t))
}

func TestScriptsOfFormat1StillWork(t *testing.T) {
	t.Parallel()
	old := buildRelease(t, format1)
	for name, script := range map[string]func(*reader){"guide": followTheGuide, "operators": followTheOperatorsGuide, "help": readTheHelp} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			then, now := play(t, "then", old, script), play(t, "now", ct.Binary(t), script)
			for _, fact := range then.missingFrom(now) {
				t.Error("no longer so:", fact)
			}
			t.Logf("%d facts were compared", len(then))
		})
	}
}
