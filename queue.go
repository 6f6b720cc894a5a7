package baton

import (
	"baton/internal/core/pace"
	"baton/internal/home/queue"
)

// An HourlyLimit takes the place of a call's Limit for a part of each day, by this computer's clock. Where several
// overlap, the first counts.
type HourlyLimit struct {
	Hours string `json:"hours"` // such as "9-18" or "22:30-07:15"
	Limit int64  `json:"limit"` // bytes a second; 0 is none
}

func limitOf(rate int64, hourly []HourlyLimit) pace.Limit {
	return pace.Limit{Rate: rate, Hourly: each(hourly, func(h HourlyLimit) pace.Hourly { return pace.Hourly{Hours: h.Hours, Rate: h.Limit} })}
}

// A Queue has the transfers of all watches, autosends and pages that run in a home, in their order. They share one
// limit in each direction. A plain [Client.Send] or [Client.Receive] is not among them, and begins at once.
type Queue struct {
	Transfers []Queued `json:"transfers"`
	// Limit and Hourly are as [Client.SetQueueLimit] has saved them.
	Limit  int64         `json:"limit"`
	Hourly []HourlyLimit `json:"hourly,omitempty"`
	// LimitNow is the strictest of that and of the limits of the running watches and autosends. 0 is none.
	LimitNow int64 `json:"limit_now"`
}

// A Queued is a transfer in a [Queue].
type Queued struct {
	ID       string `json:"id"` // for [Client.PutFirst]; it lasts while the transfer runs or waits
	By       string `json:"by"` // "watch", "autosend" or "page"
	Sending  bool   `json:"sending"`
	Delivery string `json:"delivery,omitempty"`
	Title    string `json:"title,omitempty"`
	From     string `json:"from,omitempty"` // the sender's contact name; like Bytes, only from a watch
	Bytes    int64  `json:"bytes,omitempty"`
	Urgent   bool   `json:"urgent,omitempty"`
	First    bool   `json:"first,omitempty"` // it is urgent, or was put first
	Running  bool   `json:"running"`
}

// Queue returns the home's queue. It calls no node.
func (c *Client) Queue() Queue {
	l := queue.Of(c.home).List()
	return Queue{
		Transfers: each(l.Lines, func(t queue.Line) Queued {
			return Queued{t.ID, t.Who, t.Sending, t.Delivery, t.Title, t.From, t.Bytes, t.Urgent, t.First, t.Running}
		}),
		Limit: l.Saved.Rate, Hourly: each(l.Saved.Hourly, func(h pace.Hourly) HourlyLimit { return HourlyLimit{h.Hours, h.Rate} }), LimitNow: l.Rate,
	}
}

// PutFirst moves a transfer to the head of the queue. Those in the same direction pause until it is done.
func (c *Client) PutFirst(id string) error { return public(queue.Of(c.home).PutFirst(id)) }

// SetQueueLimit saves a limit, in bytes a second, that the queue's transfers share from now on. 0 is none.
func (c *Client) SetQueueLimit(limit int64, hourly ...HourlyLimit) error {
	return public(queue.Of(c.home).SetLimit(limitOf(limit, hourly)))
}
