package receiving

import (
	"crypto/tls"
	"io"
	"log"
	"net/http"
	"net/http/httptest"
	"regexp"
	"sync/atomic"
	"testing"
	"time"

	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
	"baton/internal/lab/kit/console"
)

func TestAReceiveAtThirtyTwoKilobitsEnds(t *testing.T) {
	console.Play(t, cluster.Options{Relays: 8}, func(c console.Console) {
		c.Do("bob receive --out ./in --limit 32kbit --timeout 60s", c.Send("film", 200_000, "--to bob"))
		c.Same("in/film", "film")
	})
}

func TestAQueryDoesNotWaitForAFrozenRecordNodeOnceAQuorumIsBack(t *testing.T) {
	console.Play(t, cluster.Options{Relays: 3}, func(c console.Console) {
		id := c.Send("film", 2, "--to bob")
		c.Freeze(c.Records()[0])
		c.Kill(c.Records()[1])
		query := c.Start("bob inbox --timeout 9s --json")
		time.Sleep(time.Second)
		c.Restart(c.Records()[1])
		listed := ct.Must(cluster.Last[cluster.Status](c.Finish(query, time.Minute)))(c)
		console.Equal(c, "the delivery in the inbox", listed.Delivery, id)
	})
}

func TestAFilterThatInspectsTLSIsNamed(t *testing.T) {
	site := httptest.NewTLSServer(nil) // for its certificate
	site.Close()
	named := regexp.MustCompile(`inspect|intercept|decrypts`) // in lower case, since paths hold the name of this test
	console.Play(t, cluster.Options{Relays: 4}, func(c console.Console) {
		id := c.Send("film", 1e6, "--to bob")
		var met atomic.Bool
		config := &tls.Config{GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) {
			met.Store(true)
			return &site.TLS.Certificates[0], nil
		}}
		filter := &http.Server{ErrorLog: log.New(io.Discard, "", 0), ReadHeaderTimeout: time.Minute}
		defer filter.Close()
		// The filter first answers in the place of the relays, and then in that of the record nodes too.
		for _, nodes := range [][]*cluster.Node{c.Relays(), c.Records()} {
			c.Kill(nodes...)
			for _, node := range nodes {
				port := c.TakePort(node)
				go func() { _ = filter.Serve(tls.NewListener(port, config)) }()
			}
			met.Store(false)
			receive, doctor := c.Try("bob receive --out ./in --timeout 10s", id), c.Try("bob doctor")
			ct.Fails(c, receive, 75)
			console.Equal(c, "whether the filter was met", met.Load(), true)
			if said := receive.Stderr + doctor.Stdout + doctor.Stderr; !named.MatchString(said) {
				c.Errorf("with the filter before each %s, they say:\n%s", nodes[0].Role, said)
			}
		}
	})
}
