package windows

import (
	"os"
	"strings"
	"testing"
	"time"

	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
	"baton/internal/lab/kit/treetest"
	"baton/internal/lab/kit/wine"
)

func TestAHouseOnWindowsSendsAndReceivesAsItTypes(t *testing.T) {
	t.Parallel()
	const stepTimeout = 3 * time.Minute
	c := ct.Start(t, cluster.Options{Relays: 1, Records: 1})
	windows, ctx := wine.Start(t), t.Context()
	house, drive := windows.Install(t), windows.Outside(`C:\`)
	run := func(args ...string) cluster.Result {
		return house.Run(ctx, append(args, "--timeout", stepTimeout.String())...)
	}
	ct.Check(t, run("join", strings.TrimSpace(c.Operator().Run(ctx, "network", "invite", "--user", "north", "--dir", c.Dir).Stdout)).Err())
	me := ct.Must(cluster.Last[struct{ ID string }](run("id", "--json")))(t).ID
	treetest.Write(t, drive, treetest.Files{"dpx/1.dpx": "one", "dpx/2.DPX": "two", "dpx/\u00e9.dpx": "", "dpx/e\u0301.dpx": "", "dpx/notes.txt": "not sent"})
	saves := func() bool {
		shell := cluster.User{Prefix: house.Prefix, Binary: "cmd", Env: house.Env, Dir: house.Dir}
		shell.Run(ctx, "/c", "copy", "/y", `dpx\notes.txt`, `dpx\1.dpx`)
		return string(ct.Must(os.ReadFile(windows.Outside(`C:\dpx\1.dpx`)))(t)) != "one"
	}

	// With its only relay paused, the send can't end. It warns of the two spellings of é once it has scanned all its files.
	ct.Check(t, c.Relays()[0].Pause())
	send := house.Start(ctx, "send", `dpx\*.dpx`, "--name", "Grade", "--to", c.User("alice").ID, "--copies", "1", "--json")
	ct.Eventually(t, stepTimeout, func() error { return ct.Want("it has scanned", strings.Contains(send.Stderr(), "the same name"), true) })
	ct.Check(t, ct.Want("another program saves a file during the send", saves(), false))
	ct.Check(t, c.Relays()[0].Resume())
	got := ct.Must(c.User("alice").Receive(ctx, ct.Must(cluster.Last[cluster.Transfer](send.Wait()))(t).Delivery, t.TempDir()))(t)
	if files := treetest.Read(t, got.Path); len(files) != 4 || files["1.dpx"] != "one" || files["2.DPX"] != "two" {
		t.Errorf("it has sent %v", files)
	}
	ct.Check(t, ct.Want("another program saves it afterwards", saves(), true))

	treetest.Write(t, drive, treetest.Files{"dailies/A001/Clips/1.mxf": "one"})
	autosend := func() cluster.Result {
		return run("autosend", `C:\dailies`, "--to", c.User("alice").ID, "--copies", "1", "--quiet", "0", "--once", "--when", `Clips\*.mxf`)
	}
	ct.Check(t, ct.Want("a card goes", strings.Contains(autosend().Stdout, "handed_off: A001"), true))
	ct.Check(t, ct.Want("what a second run says", autosend().Stdout, ""))
	treetest.Write(t, drive, treetest.Files{"dailies/A001/Clips/2.mxf": "two"})
	ct.Check(t, ct.Want("a late clip follows", strings.Contains(autosend().Stdout, "version 2"), true))

	trailer := treetest.Write(t, t.TempDir(), treetest.Files{"Trailer v1/audio/mix.wav": "mix", "Trailer v1/TC 01:00.txt": "cue"}) + "/Trailer v1"
	id := ct.Must(cluster.Last[cluster.Transfer](c.User("alice").JSON(ctx, "send", trailer, "--to", me, "--copies", "1")))(t).Delivery
	if part := run("receive", id, "--out", `C:\Incoming`, "--only", `audio\mix.wav`); !strings.Contains(part.Stdout, `C:\Incoming\Trailer v1`) {
		t.Errorf("it says:\n%s%s", part.Stdout, part.Stderr)
	}
	ct.Check(t, ct.Want("the chosen file", treetest.Read(t, windows.Outside(`C:\Incoming`))["Trailer v1/audio/mix.wav"], "mix"))
	ct.Fails(t, run("receive", id, "--out", `C:\Incoming`), 5, "TC 01:00.txt")
	if status := c.User("alice").Run(ctx, "status", id, "--timeout", stepTimeout.String()).Stdout; !strings.Contains(status, "failed: its drive can't hold some of the names") {
		t.Errorf("the sender sees:\n%s", status)
	}
}
