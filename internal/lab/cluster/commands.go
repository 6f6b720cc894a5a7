package cluster

import (
	"context"
	"encoding/json"
	"time"

	"baton/internal/system/wait"
)

// A Transfer is the result of `baton send` or `baton receive`.
type Transfer struct {
	Delivery, Root string
	Bytes          int64
	SentBytes      int64  `json:"sent_bytes"`
	ReceivedBytes  int64  `json:"received_bytes"`
	Copies         int    // send only
	Path           string // receive only
	Run            Result `json:"-"`
}

// A Status is the result of `baton status`, or a line of `inbox` or `sent`.
type Status struct {
	Delivery, Root, From, State string
	Bytes                       int64
	Released                    bool
	Expires                     string
	KeepSeconds                 float64 `json:"keep_seconds"`
	Recipients                  []struct {
		ID, State string
		Percent   int
	}
}

// Of returns user's state as a recipient, or "".
func (s Status) Of(user *User) string {
	for _, recipient := range s.Recipients {
		if recipient.ID == user.ID {
			return recipient.State
		}
	}
	return ""
}

// Custody is the result of `baton custody`.
type Custody struct {
	Verdict   string
	Lots      int
	MinCopies int `json:"min_copies"`
	Holders   []struct {
		ID   string
		Lots int
	}
}

// JSON is [User.Run] with --json.
func (u *User) JSON(ctx context.Context, args ...string) Result {
	return u.Run(ctx, append([]string{"--json"}, args...)...)
}

// Send runs `baton send`. to is as for --to.
func (u *User) Send(ctx context.Context, path, to string, flags ...string) (Transfer, error) {
	return transfer(u.JSON(ctx, append([]string{"send", path, "--to", to}, flags...)...))
}

// Receive runs `baton receive`.
func (u *User) Receive(ctx context.Context, delivery, out string, flags ...string) (Transfer, error) {
	return transfer(u.JSON(ctx, append([]string{"receive", delivery, "--out", out}, flags...)...))
}

func transfer(run Result) (Transfer, error) {
	done, err := Last[Transfer](run)
	done.Run = run
	return done, err
}

// Status runs `baton status`.
func (u *User) Status(ctx context.Context, delivery string, flags ...string) (Status, error) {
	return Last[Status](u.JSON(ctx, append([]string{"status", delivery}, flags...)...))
}

// Custody runs `baton custody`.
func (u *User) Custody(ctx context.Context, delivery string) (Custody, error) {
	return Last[Custody](u.JSON(ctx, "custody", delivery))
}

// Inbox runs `baton inbox`.
func (u *User) Inbox(ctx context.Context) ([]Status, error) {
	return Lines[Status](u.JSON(ctx, "inbox"))
}

// Sent runs `baton sent`.
func (u *User) Sent(ctx context.Context) ([]Status, error) { return Lines[Status](u.JSON(ctx, "sent")) }

// AwaitEpoch reports whether a quorum of the network in dir came to serve in an epoch before ctx ended.
func (u *User) AwaitEpoch(ctx context.Context, dir string, number int) bool {
	for ; ctx.Err() == nil; _ = wait.Sleep(ctx, 200*time.Millisecond) {
		var status struct {
			Epoch, Quorum int
			Up            int `json:"records_up"`
		}
		shown := u.JSON(ctx, "network", "status", "--dir", dir)
		if json.Unmarshal([]byte(shown.Stdout), &status) == nil && status.Epoch == number && status.Up >= status.Quorum {
			return true
		}
	}
	return false
}
