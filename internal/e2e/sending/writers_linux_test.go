package sending

import (
	"errors"
	"fmt"
	"os"
	"testing"
	"time"

	"baton"
	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
	"baton/internal/lab/kit/console"
)

func TestASendWaitsForAWriterAndThenNamesItsFile(t *testing.T) {
	console.Play(t, cluster.Options{Relays: 3}, func(c console.Console) {
		c.Write("card/clip", 3000)
		writer := ct.Must(os.OpenFile(c.Path("card/clip"), os.O_WRONLY|os.O_APPEND, 0))(c)
		c.Says(c.Try("alice send ./card --to bob --dry-run").Stderr, "card/clip: a program has it open for writing")
		ct.Fails(c, c.Try("alice send ./card --to bob"), 5, "card/clip: a program has it open for writing", "--open-files")
		_, err := ct.Client(c, c.User("alice")).Send(c.User("alice").Context(c.Context()), baton.SendOptions{Paths: []string{c.Path("card")}, To: baton.Who{People: []string{"bob"}}})
		refusal, found := errors.AsType[*baton.BeingWrittenError](err)
		console.Equal(c, fmt.Sprint("whether the clip is named in ", err), found && errors.Is(err, baton.ErrLocal) && refusal.Paths[0] == writer.Name(), true)
		console.Equal(c, "the number of deliveries", len(console.Lines[baton.Status](c, "alice sent")), 0)
		ct.Fails(c, c.Try("alice send ./card --to alice --open-files"), 0, "warning: these files may be unfinished")

		sending := c.Start("alice send ./card/clip --to bob --json")
		time.Sleep(50 * time.Second)
		ct.Must(writer.WriteString("the rest"))(c)
		ct.Check(c, writer.Close())
		ct.AwaitClosed(c, writer.Name())
		c.Receives("bob", ct.Must(cluster.Last[baton.Handoff](c.Finish(sending, 10*time.Second)))(c).Delivery.String(), "card/clip")
	})
}

func TestASendNamesAFileThatAppearsDuringItsUpload(t *testing.T) {
	console.Play(t, cluster.Options{Relays: 3}, func(c console.Console) {
		c.Write("shot/frame1", 4e6)
		sending := c.Start("alice send ./shot --to bob --limit 200kB")
		time.Sleep(3 * time.Second)
		c.Write("shot/frame2", 10)
		ct.Fails(c, c.Finish(sending, time.Minute), 5, "the source changed while it was being sent: shot/frame2 is not as it was", "run the same command again")
	})
}
