package hosted

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"sync"
	"time"

	"baton/internal/system/wait"
)

// ErrLost means that a machine has left the run, or has fallen silent. The others go on without it.
var ErrLost = errors.New("the machine has left the run")

// silence is how long a machine may give no sign, also at the start, before it is lost.
const silence = 90 * time.Second

// A Rendezvous holds what machines tell each other, such as invites and ids. The first machine
// keeps it, and the others call that one. The zero value serves a run on one machine.
type Rendezvous struct {
	Machines []string // each one's HOST:PORT
	Self     int

	silence time.Duration
	client  *http.Client
	notes   sync.Map // of *note, by title
}

// Each title is posted once.
type title struct {
	machine int
	name    string
}

// These two names are used by the rendezvous itself.
const alive, lost = "alive", "lost"

type note struct {
	once   sync.Once
	text   string
	posted chan struct{}
}

func (b *Rendezvous) note(t title) *note {
	n, _ := b.notes.LoadOrStore(t, &note{posted: make(chan struct{})})
	return n.(*note)
}

func (b *Rendezvous) keep(t title, text string) {
	n := b.note(t)
	n.once.Do(func() { n.text = text; close(n.posted) })
}

// Open joins the machines until leave is called, which tells the others of an error.
func (b *Rendezvous) Open(ctx context.Context) (leave func(error), err error) {
	if b.silence = silence; len(b.Machines) < 2 {
		return func(error) {}, nil
	} else if b.Self > 0 {
		return b.attend(ctx), nil
	}
	_, port, err := net.SplitHostPort(b.Machines[0])
	if err != nil {
		return nil, err
	}
	listener, err := new(net.ListenConfig).Listen(ctx, "tcp", ":"+port)
	if err != nil {
		return nil, err
	}
	return b.serve(ctx, listener), nil
}

// attend gives the first machine signs of life.
func (b *Rendezvous) attend(ctx context.Context) (leave func(error)) {
	b.client = &http.Client{Transport: &http.Transport{DialContext: (&net.Dialer{Timeout: b.silence / 9}).DialContext}}
	ctx, stop := context.WithCancel(context.WithoutCancel(ctx))
	go func() {
		for ; ctx.Err() == nil; _ = wait.Sleep(ctx, b.silence/6) {
			_ = b.Post(ctx, alive, "") // the next call of the run's own tells
		}
	}()
	return func(cause error) {
		defer stop()
		if cause != nil {
			ctx, cancel := context.WithTimeout(ctx, b.silence/18)
			defer cancel()
			_ = b.Post(ctx, lost, cause.Error()) // else its silence tells
		}
	}
}

func (b *Rendezvous) serve(ctx context.Context, listener net.Listener) (stop func(error)) {
	watches := make([]*time.Timer, len(b.Machines))
	for machine := 1; machine < len(watches); machine++ {
		watches[machine] = time.AfterFunc(b.silence, func() { b.keep(title{machine, lost}, "it gave no sign for "+b.silence.String()) })
	}
	server := &http.Server{Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		machine, err := strconv.Atoi(r.URL.Query().Get("machine"))
		body, readErr := io.ReadAll(r.Body)
		switch t := (title{machine, r.URL.Query().Get("name")}); {
		case err != nil || readErr != nil || machine < 0 || machine >= len(watches):
			http.Error(w, "it is no machine of this run", http.StatusBadRequest)
		case r.Method == http.MethodPut && machine > 0:
			watches[machine].Reset(b.silence)
			b.keep(t, string(body))
		default:
			text, err := b.Read(r.Context(), t.machine, t.name)
			if err != nil {
				w.WriteHeader(http.StatusGone)
			}
			_, _ = io.WriteString(w, text) // the caller asks again
		}
	})}
	go server.Serve(listener) //nolint:errcheck // it ends when it is closed
	return func(error) {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), time.Second) // for the last answers
		defer cancel()
		_ = errors.Join(server.Shutdown(ctx), server.Close())
	}
}

// call asks the first machine, until that has been out of reach for too long.
func (b *Rendezvous) call(ctx context.Context, method string, t title, text string) (string, error) {
	query := url.Values{"machine": {strconv.Itoa(t.machine)}, "name": {t.name}}
	for failing := (time.Time{}); ; {
		began := time.Now()
		status, answer, err := b.ask(ctx, method, "http://"+b.Machines[0]+"/?"+query.Encode(), text)
		switch {
		case err == nil && status == http.StatusOK:
			return answer, nil
		case err == nil && status == http.StatusGone:
			return "", t.missed()
		case err == nil:
			return "", fmt.Errorf("the first machine refuses machine %d: %s", t.machine, answer)
		case failing.IsZero(), time.Since(began) > b.silence: // a wait may have gone well for long
			failing = time.Now()
		}
		if time.Since(failing) > b.silence || wait.Sleep(ctx, b.silence/90) != nil {
			return "", fmt.Errorf("call the first machine about %s: %w", t.name, err)
		}
	}
}

func (b *Rendezvous) ask(ctx context.Context, method, url, text string) (status int, answer string, err error) {
	request, err := http.NewRequestWithContext(ctx, method, url, strings.NewReader(text))
	if err != nil {
		return 0, "", err
	}
	response, err := b.client.Do(request)
	if err != nil {
		return 0, "", err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	return response.StatusCode, string(body), err
}

func (t title) missed() error {
	return fmt.Errorf("wait for %s from machine %d: %w", t.name, t.machine, ErrLost)
}

// Post puts up text under a name of this machine's.
func (b *Rendezvous) Post(ctx context.Context, name, text string) (err error) {
	if b.keep(title{b.Self, name}, text); b.Self > 0 {
		_, err = b.call(ctx, http.MethodPut, title{b.Self, name}, text)
	}
	return err
}

// Read waits for a machine's post, or fails with [ErrLost].
func (b *Rendezvous) Read(ctx context.Context, machine int, name string) (string, error) {
	t := title{machine, name}
	if b.Self > 0 && machine != b.Self {
		return b.call(ctx, http.MethodGet, t, "")
	}
	n := b.note(t)
	select {
	case <-n.posted:
	case <-b.note(title{machine, lost}).posted:
	case <-ctx.Done():
		return "", fmt.Errorf("wait for %s: %w", name, ctx.Err())
	}
	select {
	case <-n.posted:
		return n.text, nil
	default:
		return "", fmt.Errorf("%w: %s", t.missed(), b.note(title{machine, lost}).text)
	}
}

// Gather posts text. On the first machine it returns each machine's post of that name, and why others are lost.
func (b *Rendezvous) Gather(ctx context.Context, name, text string) (texts []string, missing map[int]string, _ error) {
	if err := b.Post(ctx, name, text); err != nil || b.Self > 0 {
		return nil, nil, err
	}
	missing = map[int]string{}
	for machine := range max(len(b.Machines), 1) {
		switch text, err := b.Read(ctx, machine, name); {
		case errors.Is(err, ErrLost):
			missing[machine] = b.note(title{machine, lost}).text
		case err != nil:
			return nil, nil, err
		default:
			texts = append(texts, text)
		}
	}
	return texts, missing, nil
}

// Meet waits for all machines that are not lost. It returns when the last came, by the first machine's clock.
func (b *Rendezvous) Meet(ctx context.Context, name string) (time.Time, error) {
	if _, _, err := b.Gather(ctx, name, ""); err != nil {
		return time.Time{}, err
	}
	if b.Self == 0 {
		b.keep(title{0, "all " + name}, time.Now().Format(time.RFC3339Nano))
	}
	text, err := b.Read(ctx, 0, "all "+name)
	if err != nil {
		return time.Time{}, err
	}
	return time.Parse(time.RFC3339Nano, text)
}
