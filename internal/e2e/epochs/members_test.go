package epochs_test

import (
	"os"
	"os/exec"
	"path"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
	"baton/internal/lab/kit/console"
	"baton/internal/storage/nodedir"
)

// A registry runs the operator's commands about members. Each takes the folder of a key.
type registry struct{ console.Console }

// change drafts a change, and waits until it is in effect. It leaves the draft in ./draft.json.
func (r registry) change(dir string, flags ...string) {
	r.Helper()
	before := console.Last[console.Network](r.Console, "operator network status --dir $record-0").Epoch
	r.Do("operator network change --dir", dir, strings.Join(flags, " "))
	ct.Check(r, os.WriteFile(r.Path("draft.json"), []byte(r.Read(dir+"/next.json")), 0o600))
	for _, node := range r.Records() {
		r.Try("operator record approve ./draft.json --dir $" + node.Name) // the last ones may come too late
	}
	r.AwaitRecords(before + 1)
}

// allow makes an invite key in the folder of that name, and returns the flags that allowed it.
func (r registry) allow(name string) string {
	r.Helper()
	flags := "--roles user --add-inviter " + name + "=" + r.Do("operator network inviter $net/network.json --dir ./"+name)
	r.change("$net", flags)
	return flags
}

func (r registry) invite(dir, name string) string {
	r.Helper()
	return r.Do("operator network invite --dir", dir, "--user", name)
}

func (r registry) join(home, invite string) {
	r.Helper()
	r.Do(home, "join --timeout 30s", invite)
}

// copyTo restores a new backup of the network's folder.
func (r registry) copyTo(dir string) {
	r.Helper()
	r.Do("operator network backup --dir $net --out ./backup")
	r.Do("operator network restore --from ./backup --dir", dir)
}

type listedInvite struct {
	Name, Role        string
	Withdrawn, Closed bool
}

func isMember(i listedInvite) bool { return i.Role == "user" && !i.Withdrawn }

// listed returns the sorted names of the invites that match pattern and pass keep. The listing must give no warning.
func (r registry) listed(dir, pattern string, keep func(listedInvite) bool) string {
	r.Helper()
	run := r.Try("operator network invites --json --dir", dir)
	console.Equal(r.Console, "the warning", run.Stderr, "")
	var names []string
	for _, invite := range ct.Must(cluster.Lines[listedInvite](run))(r) {
		if keep(invite) && regexp.MustCompile(pattern).MatchString(invite.Name) {
			names = append(names, invite.Name)
		}
	}
	slices.Sort(names)
	return strings.Join(names, " ")
}

// senders returns those of the homes that may send. The others must be told that they are withdrawn.
func (r registry) senders(homes ...string) string {
	r.Helper()
	r.Write("note", 10)
	return strings.Join(slices.DeleteFunc(homes, func(home string) bool {
		run := r.Try(home, "send ./note --timeout 30s --to", r.User("alice").ID)
		if run.Code != 0 {
			r.Says(run.Stderr, "withdrawn")
		}
		return run.Code != 0
	}), " ")
}

// choice returns what withdraw says to a name that two invites have, and the serials that it offers.
func (r registry) choice(dir, name string) (said string, serials []string) {
	r.Helper()
	refused := r.Try("operator network withdraw --dir", dir, name)
	ct.Fails(r, refused, 2, "serials")
	serials = regexp.MustCompile(`\b[0-9a-f]{12,}\b`).FindAllString(refused.Stderr, -1)
	console.Equal(r.Console, "the number of serials in "+refused.Stderr, len(serials), 2)
	return refused.Stderr, serials
}

func (r registry) withdrawBoth(dir, name string) {
	r.Helper()
	_, serials := r.choice(dir, name)
	for _, serial := range serials {
		r.Do("operator network withdraw --dir", dir, serial)
	}
}

func TestEveryCopyOfTheOperatorsFolderKnowsEveryMember(t *testing.T) {
	console.Play(t, cluster.Options{Relays: 3}, func(c console.Console) {
		c.Case("the folder is put back by hand", func(c console.Console) {
			r := registry{c}
			own := func() []string {
				return slices.DeleteFunc(ct.Must(filepath.Glob(filepath.Join(c.Dir, "*")))(c), func(path string) bool {
					return c.Node(filepath.Base(path)) != nil || filepath.Base(path) == "users"
				})
			}
			saved := c.TempDir()
			ct.Check(c, exec.CommandContext(c.Context(), "cp", slices.Concat([]string{"-a"}, own(), []string{saved})...).Run())
			r.join("cem", r.invite("$net", "cem"))
			for _, path := range own() {
				ct.Check(c, os.RemoveAll(path))
			}
			ct.Check(c, exec.CommandContext(c.Context(), "cp", "-a", saved+"/.", c.Dir).Run())
			console.Equal(c, "the list", r.listed("$net", "cem", isMember), "cem")
		})
		c.Case("a copy invites one whose first key is withdrawn", func(c console.Console) {
			r := registry{c}
			r.join("lost", r.invite("$net", "dana"))
			c.Do("operator network withdraw --dir $net dana")
			r.copyTo("./laptop")
			r.join("dana", r.invite("./laptop", "dana"))
			console.Equal(c, "the list", r.listed("$net", "dana", isMember), "dana")
			r.withdrawBoth("$net", "dana")
			console.Equal(c, "who may send", r.senders("dana"), "")
		})
		c.Case("invites from after the backup are used after the restore", func(c console.Console) {
			r := registry{c}
			r.join("lost", r.invite("$net", "eli"))
			c.Do("operator network withdraw --dir $net eli")
			c.Do("operator network backup --dir $net --out ./backup")
			eli, fay := r.invite("$net", "eli"), r.invite("$net", "fay")
			c.Do("operator network restore --dir ./restored --from ./backup")
			r.join("eli", eli)
			r.join("fay", fay)
			console.Equal(c, "the list", r.listed("./restored", "eli|fay", isMember), "eli fay")
			r.withdrawBoth("./restored", "eli")
			console.Equal(c, "who may send", r.senders("eli", "fay"), "fay")
		})
		c.Case("members came by a removed invite key and by a copy", func(c console.Console) {
			r := registry{c}
			r.allow("guild")
			r.join("ana", r.invite("./guild", "ana"))
			r.join("ben", r.invite("./guild", "ben"))
			r.change("$net", "--remove-inviter guild")
			r.copyTo("./laptop")
			school := r.invite("./laptop", "school --count 2")
			r.join("pupil1", school)
			r.join("pupil2", school)
			c.Do("operator network withdraw --dir $net guild/ana")
			console.Equal(c, "the list", r.listed("$net", "guild|school", isMember), "guild/ben school")
			c.Do("operator network withdraw --dir $net school")
			for _, dir := range []string{"$net", "./laptop"} {
				console.Equal(c, "the list in "+dir, r.listed(dir, "guild|school", isMember), "guild/ben")
			}
			console.Equal(c, "who may send", r.senders("ana", "ben", "pupil1", "pupil2"), "ben")
		})
		c.Case("invites were withdrawn after the backup", func(c console.Console) {
			r := registry{c}
			r.allow("union")
			r.join("gus", r.invite("./union", "gus"))
			r.join("student", r.invite("$net", "college --count 5"))
			r.invite("$net", "unused")
			c.Do("operator network backup --dir $net --out ./backup")
			for _, name := range []string{"college", "union", "unused"} {
				c.Do("operator network withdraw --dir $net", name)
			}
			c.Do("operator network restore --dir ./restored --from ./backup")
			gone := func(dir string) string { return r.listed(dir, "", func(i listedInvite) bool { return i.Withdrawn }) }
			console.Equal(c, "what is withdrawn", gone("./restored"), gone("$net"))
			for _, name := range []string{"college", "union", "unused"} {
				c.Says(gone("./restored"), name)
			}
		})
		c.Case("a record node was replaced since the copy last asked", func(c console.Console) {
			r := registry{c}
			r.join("hal", r.invite("$net", "hal"))
			r.copyTo("./copy")
			c.Do("operator network withdraw --dir $net hal")
			old, epoch := c.Records(), c.Network().Epoch
			fresh := ct.Must(c.NewRecordNode(c.Context(), c.Path("$net/next.json")))(c)
			c.Do("operator network change --dir $net --remove", old[0].Addr, "--add", fresh.Card())
			settings := ct.Must(nodedir.Inspect(fresh.Dir))(c)
			settings.Listen = fresh.Addr // the network in memory has no address that stands for all
			ct.Check(c, settings.Save())
			c.Restart(fresh)
			for _, node := range old[:3] {
				c.Do("operator record approve $net/next.json --dir", node.Dir)
			}
			time.Sleep(time.Minute)
			c.Kill(old[0])
			console.Equal(c, "the epoch", c.Network().Epoch, epoch+1)
			console.Equal(c, "what is withdrawn", r.listed("./copy", "hal", func(i listedInvite) bool { return i.Withdrawn }), "hal")
		})
	})
}

func TestAnInviteKeyDoesOnlyWhatItStillMay(t *testing.T) {
	console.Play(t, cluster.Options{Relays: 3}, func(c console.Console) {
		c.Case("a key past its term reads no roster and withdraws nobody", func(c console.Console) {
			r := registry{c}
			r.change("$net", "--roles user --expires 12s --add-inviter brief="+c.Do("operator network inviter --dir ./brief $net/network.json"))
			r.join("ann", r.invite("./brief", "ann"))
			time.Sleep(14 * time.Second)
			c.Omits(c.Try("operator network status --dir ./brief --relays --timeout 5s").Stdout, "volunteer-")
			ct.Fails(c, c.Try("operator network withdraw --dir ./brief brief/ann --timeout 5s"), 1)
			console.Equal(c, "who may send", r.senders("ann"), "ann")
		})
		c.Case("a restored key signs no invite that it had closed", func(c console.Console) {
			r := registry{c}
			r.allow("lost")
			c.Do("operator network backup --dir ./lost --out ./backup")
			r.invite("./lost", "leaked --count 5")
			c.Do("operator network withdraw --dir ./lost leaked --unused")
			c.Do("operator network restore --dir ./restored --from ./backup")
			r.join("pupil", r.invite("./restored", "school --count 5"))
		})
		c.Case("a copy of the operator's folder can't allow a withdrawn key again", func(c console.Console) {
			r := registry{c}
			again := r.allow("union")
			r.copyTo("./laptop")
			c.Do("operator network withdraw --dir $net union")
			ct.Fails(c, c.Try("operator network change --dir ./laptop --count 30", again), 2, "withdrawn")
		})
		c.Case("a key that is withdrawn without its members signs nothing, and never comes back", func(c console.Console) {
			r := registry{c}
			again := r.allow("leaked")
			r.join("ana", r.invite("./leaked", "ana"))
			c.Do("operator network withdraw --dir $net leaked --unused")
			ct.Fails(c, c.Try("operator network invite --dir ./leaked --user dana"), 2, "withdrawn")
			ct.Fails(c, c.Try("operator network change --dir $net --remove-inviter leaked", again), 2, "withdrawn")
			r.change("$net", "--remove-inviter leaked")
			ct.Fails(c, c.Try("operator network change --dir $net", again), 2, "withdrawn")
		})
		c.Case("withdraw claims no false order of a key's invites of one name", func(c console.Console) {
			r := registry{c}
			r.allow("guild")
			for who := range strings.FieldsSeq("ana ben cy dana eli fay gus hal") {
				r.join(who+"-old", r.invite("./guild", who))
				time.Sleep(2 * time.Second)
				r.join(who+"-new", r.invite("./guild", who))
				said, serials := r.choice("$net", "guild/"+who)
				want := who + "-old " + who + "-new"
				if strings.Contains(said, "oldest") {
					c.Do("operator network withdraw --dir $net", serials[0])
					want = who + "-new"
				}
				console.Equal(c, "who may send", r.senders(who+"-old", who+"-new"), want)
			}
		})
	})
}

func TestWhatAChangeOfKeysLeavesValid(t *testing.T) {
	console.Play(t, cluster.Options{Relays: 1}, func(c console.Console) {
		c.Case("just the invites that nobody can use are listed as closed", func(c console.Console) {
			r := registry{c}
			again := r.allow("guild")
			r.join("ana", r.invite("./guild", "ana"))
			void := map[string]string{"ben": r.invite("./guild", "ben"), "crew": r.invite("./guild", "crew --count 3"), "dan": r.invite("$net", "dan")}
			r.change("$net", "--remove-inviter guild")
			r.change("$net", again, "--new-key")
			eve, fay := r.invite("./guild", "eve"), r.invite("$net", "fay")
			var closed []string
			for _, dir := range []string{"./guild", "$net"} {
				for name := range strings.FieldsSeq(r.listed(dir, "", func(i listedInvite) bool { return i.Closed || i.Withdrawn })) {
					closed = append(closed, path.Base(name))
				}
			}
			console.Equal(c, "what is closed", strings.Join(closed, " "), "ben crew dan")
			for name, invite := range void {
				ct.Fails(c, c.Try(name, "join --timeout 30s", invite), 1)
			}
			r.join("eve", eve)
			r.join("fay", fay)
		})
		c.Case("an invite key's backup does not replace the root key", func(c console.Console) {
			c.Do("operator network inviter --dir ./other $net/network.json")
			c.Do("operator network backup --dir ./other --out ./backup")
			ct.Fails(c, c.Try("operator network restore --dir $net --from ./backup"), 5, "another key")
			registry{c}.change("$net", "--new-key")
		})
		c.Case("approving the last draft again leaves the approval of the next one", func(c console.Console) {
			registry{c}.change("$net", "--new-spare ./spare")
			epoch := c.Network().Epoch
			c.Do("operator network change --dir $net --new-key")
			c.Do("operator record approve --dir $record-0 $net/next.json")
			c.Try("operator record approve --dir $record-0 ./draft.json")
			c.Shut(c.Records()[0])
			c.Restart(c.Records()[0])
			c.AwaitRecords(epoch)
			c.Do("operator record approve --dir $record-1 $net/next.json")
			c.Do("operator record approve --dir $record-2 $net/next.json")
			c.Await("three approvals have made the epoch", 15*time.Second, func() bool {
				seen, err := cluster.Last[console.Network](c.Try("operator network status --dir $net --json"))
				return err == nil && seen.Epoch == epoch+1
			})
			c.AwaitRecords(epoch + 1)
		})
		c.Case("the spare takes over the members, and the old root key invites nobody", func(c console.Console) {
			r := registry{c}
			r.change("$net", "--new-spare ./spare")
			r.change("./spare", "--new-key")
			ct.Fails(c, c.Try("operator network invite --dir $net --user carol"), 5, "holds neither")
			c.Says(c.Do("operator network withdraw --dir ./spare bob"), "is withdrawn")
		})
	})
}
