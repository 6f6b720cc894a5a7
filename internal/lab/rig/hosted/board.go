package hosted

import (
	"context"
	"fmt"
	"sync"

	"baton/internal/system/progress"
)

// A Board holds what the hosts' owners tell each other, such as invites and ids.
// Each key is posted once. The zero value serves a run on one machine.
type Board struct {
	// Forward, if set, passes a post to the other machines' boards.
	Forward func(key, text string)

	notes sync.Map // of *note, by key
}

type note struct {
	text   string
	posted chan struct{}
}

func (b *Board) note(key string) *note {
	n, _ := b.notes.LoadOrStore(key, &note{posted: make(chan struct{})})
	return n.(*note)
}

// Post puts text on every machine's board.
func (b *Board) Post(key, text string) {
	if b.Receive(key, text); b.Forward != nil {
		b.Forward(key, text)
	}
}

// Receive takes a post from another machine.
func (b *Board) Receive(key, text string) {
	n := b.note(key)
	n.text = text
	close(n.posted)
}

// Has reports whether key was posted.
func (b *Board) Has(key string) bool {
	select {
	case <-b.note(key).posted:
		return true
	default:
		return false
	}
}

// Read waits for a post.
func (b *Board) Read(ctx context.Context, key string) (string, error) {
	n := b.note(key)
	if err := progress.Until(ctx, n.posted); err != nil {
		return "", fmt.Errorf("wait for %s: %w", key, err)
	}
	return n.text, nil
}
