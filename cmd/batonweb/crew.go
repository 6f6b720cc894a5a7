//go:build js

package main

import (
	"context"
	"encoding/binary"
	"errors"
	"slices"
	"sync"
	"syscall/js"

	"baton/internal/connect/door"
	"baton/internal/connect/tlsrecord"
	"baton/internal/core/digest"
	"baton/internal/core/merkle"
)

// Go has one thread in a browser. So further workers run this program as helpers, and take the two jobs that would fill
// half of that thread: they decrypt TLS records, and hash pieces.

// leastHelpedBytes is the smallest job that is worth the way to a helper.
const leastHelpedBytes = 8 << 10

// A head comes before the bytes of a job, and of its answer.
type head struct {
	IsHash bool
	State  tlsrecord.State

	Hash       digest.Hash
	PlainBytes uint32
	Failed     bool
}

var (
	headBytes = binary.Size(head{})
	errRecord = errors.New("tls: the peer's record does not open")
)

// A crew is the browser's [transport.RecordOpener]. Until it is hired, which a look is not worth, it works alone.
type crew struct {
	*door.Network
	hashHere func([]byte) digest.Hash
	hiring   sync.Once
	helpers  js.Value // once one is ready
}

// hire waits for nothing, so a helper that does not start costs only speed.
func (c *crew) hire() {
	c.hiring.Do(func() {
		go func() {
			helpers := host.Get("crew")
			if _, err := do(helpers, "hire"); err == nil {
				c.helpers = helpers
			}
		}()
	})
}

func (c *crew) helps(body []byte) bool {
	return len(body) >= leastHelpedBytes && !c.helpers.IsUndefined()
}

// work returns the answer's head. The answer's bytes overwrite body.
func (c *crew) work(job head, body []byte) (answer head) {
	encoded, _ := binary.Append(nil, binary.LittleEndian, job) // it has a fixed size
	address, giveBack := lend(body)
	defer giveBack()
	if err := withBytes(context.Background(), c.helpers, "work", encoded, address, len(body)); err != nil {
		panic(err) // only for lack of memory
	}
	_, _ = binary.Decode(encoded, binary.LittleEndian, &answer)
	return answer
}

func (c *crew) hash(sealed []byte) digest.Hash {
	if !c.helps(sealed) {
		return c.hashHere(sealed)
	}
	return c.work(head{IsHash: true}, sealed).Hash
}

// OpenRecords implements [transport.RecordOpener].
func (c *crew) OpenRecords(state tlsrecord.State, records []byte) (int, error) {
	if !c.helps(records) {
		return tlsrecord.Open(state, records)
	}
	answer := c.work(head{State: state}, records)
	if answer.Failed {
		return int(answer.PlainBytes), errRecord
	}
	return int(answer.PlainBytes), nil
}

// serveAsHelper never returns.
func serveAsHelper() {
	var job []byte
	room := js.FuncOf(func(_ js.Value, args []js.Value) any {
		job = slices.Grow(job[:0], args[0].Int())[:args[0].Int()]
		address, giveBack := lend(job)
		giveBack() // job keeps it
		return address
	})
	work := js.FuncOf(func(js.Value, []js.Value) any {
		var asked, answer head
		if _, _ = binary.Decode(job, binary.LittleEndian, &asked); asked.IsHash {
			answer.Hash = merkle.Piece(job[headBytes:])
		} else {
			n, err := tlsrecord.Open(asked.State, job[headBytes:])
			answer.PlainBytes, answer.Failed = uint32(n), err != nil
		}
		_, _ = binary.Encode(job, binary.LittleEndian, answer)
		return headBytes + int(answer.PlainBytes)
	})
	host.Call("ready", room, work)
	select {}
}
