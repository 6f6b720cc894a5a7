package volunteer

import (
	"fmt"
	"os"
	"testing"
	"time"

	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
	"baton/internal/lab/kit/console"
	"baton/internal/storage/nodedir"
)

func TestARestartKeepsTheLastOrderAboutADrain(t *testing.T) {
	const drain = "operator relay drain --dir $relay-0"
	console.Play(t, cluster.Options{Relays: 3}, func(c console.Console) {
		c.Send("film", 1e5, "--to bob") // no fourth relay can take its lots, so no drain ends
		draining := func() bool {
			return console.Last[struct{ Draining bool }](c, "operator relay status --dir $relay-0").Draining
		}
		restart := func() {
			c.Shut(c.Relays()[0])
			time.Sleep(3 * time.Second)
			c.Restart(c.Relays()[0])
			time.Sleep(4 * time.Second)
		}
		waiting := c.Start(drain)
		c.Await("it drains", time.Minute, draining)
		time.Sleep(3 * time.Second)
		c.Do(drain, "--cancel")
		time.Sleep(2 * time.Second)
		restart()
		console.Equal(c, "whether it drains after a cancel beside a waiting command", draining(), false)
		waiting.Kill()

		ct.Fails(c, c.Try(drain, "--timeout 2s"), 75)
		c.Do(drain, "--cancel")
		ct.Fails(c, c.Try(drain, "--timeout 2s"), 75)
		restart()
		console.Equal(c, "whether it drains after a second order", draining(), true)
	})
}

func TestNoSettingOfARelayIsLostInSilence(t *testing.T) {
	console.Play(t, cluster.Options{Relays: 1, Records: 1}, func(c console.Console) {
		c.Shut(c.Nodes()...)
		c.Case("three commands change settings at once", func(c console.Console) {
			for round := range int64(10) {
				value := (round + 1) * 1e9
				var commands []*cluster.Process
				for _, flag := range []string{"--capacity", "--upload-limit", "--download-limit"} {
					commands = append(commands, c.Start("operator relay set --dir $relay-0", flag, fmt.Sprint(round+1, "GB")))
				}
				for _, command := range commands {
					ct.Check(c, c.Finish(command, time.Minute).Err())
				}
				set := ct.Must(nodedir.Inspect(c.Path("$relay-0")))(c).Relay
				console.Equal(c, "what is set", [3]int64{set.Capacity, set.UploadLimit, set.DownloadLimit}, [3]int64{value, value, value})
			}
		})
		c.Case("a restore replaces damaged settings by older ones", func(c console.Console) {
			const settings = "$relay-0/identity/node.json"
			c.Do("operator relay backup --dir $relay-0 --out ./backup")
			c.Do("operator relay set --dir $relay-0 --monthly-limit 1TB")
			ct.Check(c, os.Truncate(c.Path(settings), int64(len(c.Read(settings))-3)))
			restored := c.Try("operator relay restore --dir $relay-0 --from ./backup")
			ct.Check(c, restored.Err())
			c.Says(restored.Stdout+restored.Stderr, "node.json")
			c.Omits(restored.Stdout+restored.Stderr, "nothing was changed")
		})
	})
}
