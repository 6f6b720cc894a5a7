package notify

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"

	"baton/internal/system/disk"
	"baton/internal/system/wait"
)

// A posting is a message as a queue's file has it.
type posting struct {
	Message
	// Place is its rank in the [ledger]. It is 0 in one that this outbox has not posted itself.
	Place int `json:",omitempty"`
	// Taken says that the hook has had it, and that it is kept only to follow a repeat.
	Taken  bool  `json:",omitempty"`
	number int64 // names its file, in every queue
}

// A letter is a message that one hook has yet to take.
type letter struct {
	posting
	unread  bool // only its file has it
	failed  bool // it waits for its repeat
	running bool
}

// A queue holds a hook's letters, in memory and a file each.
type queue struct {
	Hook
	dir     string
	wake    wait.Signal
	letters []*letter // oldest first
}

// openQueue reads the letters in dir. One that can't be read holds up no other, and is tried again at its turn.
func openQueue(hook Hook, dir string) (*queue, error) {
	if err := disk.MkdirAll(dir, 0o700); err != nil {
		return nil, err
	}
	numbers, err := numbersIn(dir)
	q := &queue{Hook: hook, dir: dir, wake: wait.NewSignal()}
	for _, number := range numbers {
		l := &letter{posting: posting{Message: Message{file: q.path(number)}, number: number}, unread: true}
		_ = q.load(l)
		q.letters = append(q.letters, l)
	}
	return q, err
}

// numbersIn returns those of the messages in a queue's folder, oldest first.
func numbersIn(dir string) (numbers []int64, _ error) {
	entries, err := os.ReadDir(dir)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	for _, entry := range entries {
		if number, err := strconv.ParseInt(entry.Name(), 10, 64); err == nil {
			numbers = append(numbers, number)
		}
	}
	slices.Sort(numbers) // those that were put first are negative
	return numbers, err
}

func (q *queue) path(number int64) string { return filepath.Join(q.dir, fmt.Sprintf("%019d", number)) }

// load reads l, unless that is done. Only a file that is gone or damaged is given up.
func (q *queue) load(l *letter) error {
	if !l.unread {
		return nil
	}
	data, err := disk.ReadFile(l.file)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return Mendable(fmt.Errorf("an event for the %s can't be read: %w", q.Kind(), err))
	} else if err == nil {
		err = json.Unmarshal(data, &l.posting)
	}
	if l.unread = err != nil; l.unread {
		return fmt.Errorf("an event for the %s is lost: %w", q.Kind(), err)
	}
	return nil
}

func (q *queue) add(l *letter) {
	l.file, q.letters = "", append(q.letters, l)
	q.wake.Raise()
}

// addFirst gives l a number that no posted message has, and puts it before all others.
func (q *queue) addFirst(l *letter) {
	if l.file, l.number = "", -1; len(q.letters) > 0 {
		l.number = min(q.letters[0].number-1, -1)
	}
	q.letters = slices.Insert(q.letters, 0, l)
}

// store gives l its file, unless it has one.
func (q *queue) store(l *letter) error {
	if l.file != "" {
		return nil
	}
	return q.write(l)
}

func (q *queue) write(l *letter) error {
	data, err := json.Marshal(l.posting)
	if err == nil {
		err = disk.WriteFile(q.path(l.number), data, 0o600)
	}
	if err == nil {
		l.file = q.path(l.number)
	}
	return err
}

// finish takes l off the queue, unless it undoes a letter that is still to be repeated.
func (q *queue) finish(l *letter) error {
	defer q.wake.Raise()
	if !q.undoes(l) {
		return q.remove(l)
	}
	l.Taken = true
	return q.write(l)
}

func (q *queue) undoes(l *letter) bool {
	return slices.ContainsFunc(q.letters, func(other *letter) bool {
		return other.number < l.number && slices.Contains(l.Undoes, other.Topic) && subjectOf(other.ID) == subjectOf(l.ID)
	})
}

// rests reports whether l only waits for the repeat of another.
func (q *queue) rests(l *letter) bool { return l.Taken && q.undoes(l) }

func (q *queue) remove(l *letter) error {
	q.letters = slices.DeleteFunc(q.letters, func(other *letter) bool { return other == l })
	if l.file == "" {
		return nil
	}
	if err := os.Remove(l.file); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

func (q *queue) find(number int64) *letter {
	for _, l := range slices.Backward(q.letters) {
		if l.number == number {
			return l
		}
	}
	return nil
}

func (q *queue) lastNumber() int64 {
	if len(q.letters) == 0 {
		return 0
	}
	return q.letters[len(q.letters)-1].number
}

// due returns the letters that the hook is to be told of next.
func (q *queue) due() []*letter {
	return slices.DeleteFunc(slices.Clone(q.letters), func(l *letter) bool { return l.failed || l.running || q.rests(l) })
}
