package recordnode

import (
	"testing"

	"baton/internal/core/codec"
	"baton/internal/core/fault"
	"baton/internal/core/record"
	"baton/internal/core/statement"
	"baton/internal/core/wire"
	"baton/internal/lab/kit/recordtest"
)

func TestWhoeverFinishesABrowsersClaimKeepsItsMark(t *testing.T) {
	t.Parallel()
	inFakeTime(t, func(t *testing.T) {
		n := startNet(t, netOptions{timers: noGossip})
		link, browser, other := guest("link"), guest("browser"), guest("other")
		d := n.linked(link)
		claim := statement.LinkClaim{Delivery: d.ID, Round: 1, Owner: browser.Public(), Browser: true}
		lock := d.Entries(d.Sign(link.Key, claim))[0]
		claim.Final = true
		for i := range 5 { // the browser has all its votes, and is closed before it writes them
			must(call(n, browser.Key, i, wire.RecordLink, wire.LinkRequest{Claim: d.Sign(link.Key, claim), Lock: &lock}))(t)
		}
		for _, unmarked := range []wire.LinkRequest{{Claim: d.Claim(link, browser, 1, true), Lock: &lock}, {Claim: d.Claim(link, browser, 2, false), Lock: &lock}} {
			if reply, err := call(n, other.Key, 0, wire.RecordLink, unmarked); err != nil || len(reply.Votes.Votes) > 0 {
				t.Errorf("a claim without the mark got %+v, %v", reply, err)
			}
		}
		wantClass(t, "another home's claim", n.as(other).Claim(t.Context(), d.ID, link.Key, nil), fault.NotFound)
		if line := must(record.VerifyProof(n.read(d).Proof(), n.Net))(t).Recipients[0]; line.Owner != browser.ID() || !line.Browser {
			t.Errorf("the link is %s's, in a browser: %t", line.Owner, line.Browser)
		}
	})
}

func TestOnlyALinkHasAPageAndOnlyAValidOne(t *testing.T) {
	t.Parallel()
	inFakeTime(t, func(t *testing.T) {
		const page = "https://files.example.com/"
		n := startNet(t, netOptions{})
		d := n.handOff(keep, n.bob)
		check(t, n.propose(d, d.NameAs(guest("link"), statement.Recipients{Link: "North", Page: page})))
		if got := n.read(d).Recipients[1].Page; got != page {
			t.Errorf("the page is %q", got)
		}
		more := codec.Encode(map[uint]string{1: page, 2: "more"})
		for what, err := range map[string]error{
			"a person with a page":   n.propose(d, d.NameAs(n.carol, statement.Recipients{Page: page})),
			"a page with an escape":  n.propose(d, d.NameAs(guest("second"), statement.Recipients{Link: "South", Page: page + "\x1b[2J/"})),
			"a page and other field": n.propose(d, recordtest.WithOptional(n.alice.Key, n.Net.ID, d.NameAs(guest("third"), statement.Recipients{Link: "West"}), more)),
		} {
			if err == nil {
				t.Errorf("%s is on record", what)
			}
		}
	})
}
