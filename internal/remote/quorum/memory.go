package quorum

// A client remembers what it has checked of a record, so that the next read need not download or verify that again.

import (
	"baton/internal/core/delivery"
	"baton/internal/core/record"
	"baton/internal/core/wire"
)

// A Shelf keeps [record.Set.Large] records from one run of the program to the next. It is a cache: a statement on it
// counts only if a node shows it, and losing it costs only time. It must be safe for concurrent use.
type Shelf interface {
	IDs() []delivery.ID
	// Get returns nil if it keeps no such record.
	Get(delivery.ID) *record.Set
	Put(*record.Set)
}

type noShelf struct{}

func (noShelf) IDs() []delivery.ID          { return nil }
func (noShelf) Get(delivery.ID) *record.Set { return nil }
func (noShelf) Put(*record.Set)             {}

// Using makes c keep large records on shelf, and returns c. It must come before any other call.
func (c *Client) Using(shelf Shelf) *Client {
	c.shelf = shelf
	return c
}

// A lastRead is what the client has of a record.
type lastRead struct {
	checked *record.Set
	have    named // of a record that is not large
	shelved int   // how many of its statements the shelf had, or has been given
}

// lastRead returns what the client has of a record, in memory or else on its shelf.
func (c *Client) lastRead(id delivery.ID) lastRead {
	last := c.inMemory(id)
	if last.checked.Len() == 0 {
		if kept := c.shelf.Get(id); kept != nil {
			return lastRead{checked: kept, shelved: kept.Len()}
		}
	}
	return last
}

func (c *Client) inMemory(id delivery.ID) lastRead {
	if last, ok := c.listed.Get(id); ok {
		c.listed.Remove(id)
		return last
	} else if last, ok := c.shown.Get(id); ok {
		return last
	}
	return c.unread(id)
}

func (c *Client) unread(id delivery.ID) lastRead { return lastRead{checked: record.NewSet(c.net, id)} }

// reshelveShare says when a record is shelved again: once it has grown by that part. Less costs the next read less
// than it would cost to write it.
const reshelveShare = 32

// after returns what the client has once reading is done.
func (v *views) after(reading *record.Reading) lastRead {
	union := reading.Union()
	if !union.Large() {
		var replies []*wire.ViewReply
		for node, call := range v.calls {
			if call.succeeded() && reading.Heard(node) {
				replies = append(replies, &call.reply)
			}
		}
		return lastRead{checked: union, have: namesIn(replies...)}
	}
	last := lastRead{checked: union, shelved: v.shelved}
	if all := v.checked.Merge(union); all.Len() > v.shelved+v.shelved/reshelveShare { // a brief read lacks what a proof has
		v.client.shelf.Put(all)
		last.shelved = all.Len()
	}
	return last
}
