// Package timed times the single requests and jobs of a real process. It stands between a transfer machine and
// its host, and only watches what passes. Only a baton that was built with the tag "timed" contains it.
package timed

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"slices"
	"sync"
	"time"

	"baton/internal/connect/host"
	"baton/internal/engine/frame"
	"baton/internal/engine/machine"
)

// Variable names the file in which a process keeps its [Times].
const Variable = "BATON_LAB_TIMES"

// The kinds of [Times], beside one for each type of job.
const (
	Fetch       = "fetch a range"
	Put         = "put a range"
	Ping        = "ping"
	Dial        = "connect"
	Punch       = "punch a hole"
	FailedDial  = "connect, in vain"
	FailedPunch = "punch a hole, in vain"
	TakenBack   = "range refused or taken back"
	CutOff      = "range whose connection ended"
	Step        = "one step of the engine"
)

// saveEvery is for nodes, which are killed.
const saveEvery = 5 * time.Second

// A Log is the times of one process.
type Log struct {
	file string

	mu    sync.Mutex
	times Times
}

// NewLog returns a log that is saved for as long as the process runs.
func NewLog(file string) *Log {
	l := &Log{file: file, times: Times{}}
	go func() {
		for range time.Tick(saveEvery) {
			l.save()
		}
	}()
	return l
}

func (l *Log) note(kind string, took time.Duration) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.times.Note(kind, took)
}

func (l *Log) save() {
	l.mu.Lock()
	text, _ := json.Marshal(l.times) // it is only numbers
	l.mu.Unlock()
	if os.WriteFile(l.file+".new", text, 0o644) == nil {
		_ = os.Rename(l.file+".new", l.file) // the table then lacks this process
	}
}

// Read returns what a process has saved. That is nothing if it was built without the tag.
func Read(file string) (times Times) {
	text, _ := os.ReadFile(file)
	if json.Unmarshal(text, &times) != nil {
		return nil
	}
	return times
}

// Adapt is a [host.Adapt].
func (l *Log) Adapt(config host.Config) host.Config {
	do := config.Do
	config.Machine = &watcher{Machine: config.Machine, note: l.note, finished: l.save, conns: map[machine.Conn]*conn{}}
	config.Do = func(ctx context.Context, job machine.Job) machine.Event {
		defer func(began time.Time) { l.note(fmt.Sprintf("job %T", job), time.Since(began)) }(time.Now())
		return do(ctx, job)
	}
	return config
}

// A watcher pairs a machine's requests with their answers.
type watcher struct {
	machine.Machine
	note     func(kind string, took time.Duration)
	finished func()
	conns    map[machine.Conn]*conn
}

// A conn is what is under way on a connection.
type conn struct {
	dialled, pinged time.Time // zero once answered
	direct          bool
	wants, puts     []request
	putBytes        int64
}

type request struct {
	frame.Piece
	end   int64 // of a want in its piece, or of a put in all that its connection has put
	asked time.Time
}

func (w *watcher) Step(now time.Time, event machine.Event, out *machine.Effects) {
	w.answer(now, event)
	began := time.Now()
	w.Machine.Step(now, event, out)
	w.note(Step, time.Since(began))
	for _, effect := range out.List {
		w.ask(now, effect)
	}
}

func (w *watcher) ask(now time.Time, effect machine.Effect) {
	switch e := effect.(type) {
	case machine.Dial:
		w.conns[e.Conn] = &conn{dialled: now, direct: e.Direct}
	case machine.Send:
		switch f := e.Frame.(type) {
		case frame.Want:
			if c := w.conns[e.Conn]; c != nil {
				c.wants = append(c.wants, request{f.Range.Piece, int64(f.Range.End()), now})
			}
		case frame.Ping:
			if c := w.conns[e.Conn]; c != nil && c.pinged.IsZero() && c.dialled.IsZero() {
				c.pinged = now
			}
		case frame.Put:
			if c := w.conns[e.Conn]; c != nil && c.puts == nil {
				c.puts = []request{} // so its data is put, and not served
			}
		}
	case machine.SendData:
		if c := w.conns[e.Conn]; c != nil && c.puts != nil {
			c.putBytes += int64(e.Range.Length)
			c.puts = append(c.puts, request{e.Range.Piece, c.putBytes, now})
		}
	case machine.Close:
		w.end(now, e.Conn)
	case machine.Finish:
		w.finished()
	}
}

func (w *watcher) answer(now time.Time, event machine.Event) {
	switch e := event.(type) {
	case machine.Opened:
		if c := w.conns[e.Conn]; c == nil {
			w.conns[e.Conn] = new(conn)
		} else {
			w.note(c.either(Dial, Punch), now.Sub(c.dialled))
			c.dialled = time.Time{}
		}
	case machine.Closed:
		w.end(now, e.Conn)
	case machine.Got:
		if c := w.conns[e.Conn]; c != nil {
			w.got(now, c, e.Frame)
		}
	}
}

func (w *watcher) got(now time.Time, c *conn, got frame.Frame) {
	settle := func(kind string, r frame.Range) {
		if i := slices.IndexFunc(c.wants, func(q request) bool { return q.end == int64(r.End()) && q.Piece == r.Piece }); i >= 0 {
			w.note(kind, now.Sub(c.wants[i].asked))
			c.wants = slices.Delete(c.wants, i, i+1)
		}
	}
	switch f := got.(type) {
	case frame.Data:
		settle(Fetch, f.Range)
	case frame.Lack:
		settle(TakenBack, f.Range)
	case frame.Ack:
		for ; len(c.puts) > 0 && c.puts[0].end <= f.Bytes; c.puts = c.puts[1:] {
			w.note(Put, now.Sub(c.puts[0].asked))
		}
	case frame.Pong:
		if !c.pinged.IsZero() {
			w.note(Ping, now.Sub(c.pinged))
			c.pinged = time.Time{}
		}
	}
}

func (w *watcher) end(now time.Time, number machine.Conn) {
	c := w.conns[number]
	if c == nil {
		return
	}
	if delete(w.conns, number); !c.dialled.IsZero() {
		w.note(c.either(FailedDial, FailedPunch), now.Sub(c.dialled))
	}
	for _, r := range slices.Concat(c.wants, c.puts) {
		w.note(CutOff, now.Sub(r.asked))
	}
}

func (c *conn) either(dialled, punched string) string {
	if c.direct {
		return punched
	}
	return dialled
}
