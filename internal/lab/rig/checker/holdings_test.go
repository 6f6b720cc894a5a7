package checker

import (
	"fmt"
	"testing"

	"baton/internal/lab/rig/history"
)

// watched adds to the good story that three relays sign for the one lot at second 2. bo receives from second 40.
func watched(spoil func(story)) func(story) {
	return func(s story) {
		s["setting"] = &history.Event{Setting: &history.Setting{Relays: 3}}
		delete(s, "census")
		delete(s, "second census")
		delete(s, "custody")
		for relay := range 3 {
			s.holds(relay, 2, 0)
		}
		spoil(s)
	}
}

func (s story) holds(relay, second int, lots ...int) {
	s[fmt.Sprint("holding", relay, second)] = &history.Event{Start: at(second), End: at(second), Holding: &history.Holding{
		Node: fmt.Sprint("relay-", relay), Delivery: "d", Lots: lots,
	}}
}

// wipe empties the first so many relays at second 8.
func (s story) wipe(relays int) {
	fault := &history.Fault{Loses: true}
	for relay := range relays {
		s.holds(relay, 8)
		fault.Nodes = append(fault.Nodes, fmt.Sprint("relay-", relay))
	}
	s["wipe"] = &history.Event{Start: at(8), End: at(8), Fault: fault}
}

func (s story) strikeMeanwhile(fault history.Fault) {
	s["fault"] = &history.Event{Start: at(9), End: at(20), Fault: &fault}
}

var allRelays = []string{"relay-0", "relay-1", "relay-2"}

func TestEveryVerdictIsHeldAgainstTheDisks(t *testing.T) {
	says := func(verdict string, before func(story)) func(story) {
		return watched(func(s story) {
			before(s)
			s.run("asked", 10, history.Command{Verb: history.Custody, User: "ana", Interim: true, Results: []history.Result{{Delivery: "d", MinCopies: 3, Verdict: verdict}}})
		})
	}
	wiped := func(relays int) func(story) { return func(s story) { s.wipe(relays) } }
	struck := func(fault history.Fault) func(story) { return func(s story) { s.strikeMeanwhile(fault) } }
	quiet, cutOff, wrong := func(story) {}, struck(history.Fault{Nodes: allRelays, OnlyUsers: true}), []Rule{Verdict}
	wantCaught(t, map[string]plant{
		"safe with three":              {says("safe", quiet), nil},
		"safe with two":                {says("safe", wiped(1)), wrong},
		"short with three":             {says("short", quiet), wrong},
		"short with two":               {says("short", wiped(1)), nil},
		"short with one":               {says("short", wiped(2)), wrong},
		"short while one is paused":    {says("short", struck(history.Fault{Nodes: allRelays[:1]})), nil},
		"endangered with two":          {says("endangered", wiped(1)), wrong},
		"endangered with one":          {says("endangered", wiped(2)), nil},
		"endangered with none":         {says("endangered", wiped(3)), wrong},
		"lost with one":                {says("lost", wiped(2)), wrong},
		"lost with none":               {says("lost", wiped(3)), nil},
		"lost while all are down":      {says("lost", struck(history.Fault{Nodes: allRelays})), nil},
		"lost to one who is cut off":   {says("lost", cutOff), wrong},
		"unknown to one who is":        {says("unknown", cutOff), nil},
		"unknown with nothing in play": {says("unknown", quiet), wrong},
		"safe by a liar's word": {says("safe", func(s story) {
			s.wipe(1)
			s.strikeMeanwhile(history.Fault{Nodes: allRelays[:1], Liar: "here", Loses: true})
		}), nil},
	})
}

func TestEverySendIsHeldAgainstTheDisks(t *testing.T) {
	repeat := func(wiped int, sent history.Result) func(story) {
		return watched(func(s story) {
			s.wipe(wiped)
			s.run("repeat", 10, history.Command{Verb: history.Send, User: "ana", Results: []history.Result{sent}})
		})
	}
	says := func(safe bool, copies int) history.Result {
		return history.Result{Delivery: "d", Safe: &safe, Copies: copies}
	}
	whileOneLeaves := func(spoil func(story)) func(story) {
		return func(s story) {
			spoil(s)
			s.strikeMeanwhile(history.Fault{Nodes: allRelays[2:], Leaving: true})
		}
	}
	wantCaught(t, map[string]plant{
		"one copy counted of two":       {repeat(1, says(false, 1)), []Rule{Handoff}},
		"the other is leaving":          {whileOneLeaves(repeat(1, says(false, 1))), []Rule{Handoff}},
		"the only one is leaving":       {whileOneLeaves(repeat(2, says(false, 0))), []Rule{Handoff}},
		"a first send with two copies":  {watched(func(s story) { delete(s, "holding2 2") }), []Rule{Handoff}},
		"still safe":                    {repeat(0, says(true, 3)), nil},
		"safe with two":                 {repeat(1, says(true, 2)), []Rule{Handoff}},
		"short, and says so":            {repeat(1, says(false, 2)), []Rule{Handoff}},
		"short, with a wrong count":     {repeat(1, says(false, 3)), []Rule{Handoff}},
		"endangered, and left so":       {repeat(2, says(false, 1)), []Rule{Handoff}},
		"delivered before any receipt":  {repeat(0, history.Result{Delivery: "d", Delivered: true}), []Rule{Handoff}},
		"another beside a sound one":    {repeat(0, history.Result{Delivery: "e"}), []Rule{Lost, Proof, Repeat}}, // the story has no more of e
		"another, as the first is lost": {repeat(3, history.Result{Delivery: "e"}), []Rule{Lost, Proof}},
		"another, for one who is revoked": {func(s story) {
			repeat(3, history.Result{Delivery: "e"})(s)
			s.run("revoke", 4, history.Command{Verb: history.Revoke, User: "ana", Target: "bo", Results: []history.Result{{Delivery: "d"}}})
		}, []Rule{Edit, Lost, Proof, Repeat, Revoked, Stale, Standing}}, // the rest of the story takes no note of it
	})
}

func TestARuinedReceiveMayNotWaitForEmptyHolders(t *testing.T) {
	waits := func(why string, forgetful ...string) func(story) {
		return func(s story) {
			s.loseDelivery()
			s["ruin"] = &history.Event{Start: at(8), End: at(8), Fault: &history.Fault{Ruins: "d"}}
			s.strikeMeanwhile(history.Fault{Nodes: forgetful, Loses: true})
			s["receive"].Command.Code, s["receive"].Command.Stderr = exitLater, "baton: no progress for 1m: "+why
		}
	}
	four := []string{"record-0", "record-1", "record-2", "record-3"}
	wantCaught(t, map[string]plant{
		"one node remembers":    {waits("no longer has it", four...), []Rule{ExitCode}},
		"two do":                {waits("no longer has it", four[1:]...), []Rule{ExitCode}},
		"every copy is damaged": {waits("its copy is damaged", four...), []Rule{ExitCode}},
	})
}
