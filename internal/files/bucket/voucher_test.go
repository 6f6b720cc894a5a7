package bucket

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"

	"baton/internal/core/delivery"
	"baton/internal/core/fault"
	"baton/internal/core/filesum"
	"baton/internal/files/dest"
	"baton/internal/files/objectstore"
	"baton/internal/lab/kit/treetest"
	"baton/internal/system/disk"
)

func storeByDelivery(t *testing.T, f *fake) Store {
	folder := t.TempDir()
	return Store{f.Client, func(id delivery.ID) string { return folder + "/" + id.String() }}
}

// receive stores data, and closes the deposit. between runs after the survey, or is nil.
func receive(t *testing.T, s Store, order objectstore.Order, data string, between func()) error {
	opened, err := s.Open(t.Context(), order)
	if err != nil {
		return err
	}
	defer opened.Close()
	if err := opened.Settle(t.Context(), nil); err != nil {
		return err
	} else if between != nil {
		between()
	}
	_ = opened.WriteAt([]byte(data), 0) // the commit has its error
	_, err = opened.Commit(t.Context(), against([]byte(data)))
	return err
}

// updateOf returns the order for five bytes in place of first.
func updateOf(first objectstore.Order) objectstore.Order {
	second := orderOf("a", 5)
	second.ID[0], second.Consent.Update, second.Earlier = 2, true, []dest.Version{first.Version}
	return second
}

// kept returns the bytes of all old files.
func (f *fake) kept() (all []string) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for key, data := range f.objects {
		if strings.Contains(key, "baton-old-files-") {
			all = append(all, string(data))
		}
	}
	slices.Sort(all)
	return all
}

func TestAnEditThatKeepsTheETagVoidsTheNoteOfAStoppedReceive(t *testing.T) {
	f := newFake(t, nil)
	s := f.store(t)
	d := open(t, s, orderOf("a", 4))
	d.facts.checksum = byMD5 // or else nothing is noted before it is read back
	treetest.Must(t, errors.Join(d.Settle(t.Context(), nil), d.WriteAt([]byte("abcd"), 0)))
	d.uploads.Wait()
	treetest.Must(t, d.Close())
	for _, want := range []objectstore.State{objectstore.Saved, objectstore.Unverified} {
		rerun, err := s.Open(t.Context(), orderOf("a", 4))
		if treetest.Must(t, err); rerun.State(0) != want {
			t.Errorf("the state is %d, want %d", rerun.State(0), want)
		}
		treetest.Must(t, rerun.Close())
		f.edit("in/a", []byte("mine"))
	}
}

func TestACommitReadsWhatWasTouchedSinceItWasWritten(t *testing.T) {
	for now, passes := range map[string]bool{"abcd": true, "mine": false} {
		f := newFake(t, nil)
		d := open(t, f.store(t), orderOf("a", 4))
		d.facts.checksum = byMD5
		treetest.Must(t, errors.Join(d.Settle(t.Context(), nil), d.WriteAt([]byte("abcd"), 0)))
		d.uploads.Wait()
		f.edit("in/a", []byte(now))
		_, err := d.Commit(t.Context(), against([]byte("abcd")))
		if got, _ := f.get("in/a"); passes != (err == nil) || string(got) != now {
			t.Errorf("with %q the commit gives %v, and leaves %q", now, err, got)
		}
	}
}

func TestAnEditDuringAnUpdateIsNotOverwritten(t *testing.T) {
	f, first := newFake(t, nil), orderOf("a", 4)
	s := storeByDelivery(t, f)
	treetest.Must(t, receive(t, s, first, "abcd", nil))
	err := receive(t, s, updateOf(first), "abcde", func() { f.edit("in/a", []byte("mine")) })
	if wantFailure(t, err, fault.Local, "another program has changed"); string(f.objects["in/a"]) != "mine" {
		t.Errorf("the object has %q", f.objects["in/a"])
	}
}

func TestACopyCountsOnlyWhileItIsThereAndUnchanged(t *testing.T) {
	for name, test := range map[string]struct {
		meanwhile func(f *fake, copyKey string)
		want      []string
	}{
		"untouched":        {func(*fake, string) {}, []string{"own"}},
		"deleted":          {func(f *fake, key string) { delete(f.objects, key); delete(f.etags, key) }, []string{"own"}},
		"the copy edited":  {func(f *fake, key string) { f.edit(key, []byte("new")) }, []string{"new", "own"}},
		"the first edited": {func(f *fake, _ string) { f.edit("in/a", []byte("new")) }, []string{"new", "own"}},
	} {
		f, order := newFake(t, map[string][]byte{"in/a": []byte("own")}), orderOf("a", 4)
		s := f.store(t)
		order.Consent.Replace = []int{0}
		d := open(t, s, order)
		treetest.Must(t, errors.Join(d.Settle(t.Context(), nil), d.Close()))
		test.meanwhile(f, d.oldPlace().key)
		if treetest.Must(t, receive(t, s, order, "abcd", nil)); !slices.Equal(f.kept(), test.want) {
			t.Errorf("%s: the old files are %q", name, f.kept())
		}
	}
}

// The lines are as commit bb3da490 wrote them.
func TestNotesWithOnlyETagsOpenAndVouchForNothing(t *testing.T) {
	for _, summed := range []bool{false, true} {
		f, first := newFake(t, map[string][]byte{"in/a": []byte("abcd")}), orderOf("a", 4)
		s, top := storeByDelivery(t, f), place{"b", "in/a"}
		write := func(order objectstore.Order, lines string) {
			treetest.Must(t, os.MkdirAll(s.Notes(order.ID), 0o700))
			treetest.Must(t, os.WriteFile(s.notesFile(order.ID, top), fmt.Appendf(nil, "\n{\"server\":%q,\"place\":\"s3://b/in/a\"}\n"+lines, f.server, f.etags["in/a"]), 0o600))
		}
		if summed {
			first.Sums = filesum.ByEntry{0: filesum.Of([]byte("abcd"))}
		}
		write(first, `{"saved":%s}`)
		write(updateOf(first), `{"old_files":"baton-old-files-ABCDEFGH"}`+"\n"+`{"set_aside":{"key":"in/a","etag":%s}}`)
		f.edit("in/a", []byte("mine"))
		if state := open(t, s, first).State(0); state != objectstore.Unverified {
			t.Errorf("the state is %d", state)
		}
		if err := receive(t, s, updateOf(first), "abcde", nil); summed {
			wantFailure(t, err, fault.Local, "can't be shown to be another version's")
		} else if treetest.Must(t, err); string(f.objects["in/baton-old-files-ABCDEFGH/a"]) != "mine" {
			t.Errorf("the bucket has %q", f.objects)
		}
	}
}

func TestASourceWhoseTimeAloneChangesIsTouched(t *testing.T) {
	f := newFake(t, named("a"))
	before, err := f.scan(t)
	treetest.Must(t, err)
	for key, data := range f.objects {
		f.edit(key, data)
	}
	after, err := f.scan(t)
	treetest.Must(t, err)
	if same, err := before.Unchanged(t.Context()); same || err != nil || before.Fingerprint() == after.Fingerprint() {
		t.Errorf("it passes for unchanged: %v", err)
	}
}

func TestNotesAreReadAtAnySize(t *testing.T) {
	path, line := t.TempDir()+"/notes", strings.Repeat("x", 1<<17)+"\n" // which is quick to skip
	treetest.Must(t, os.WriteFile(path, []byte(strings.Repeat(line, disk.SmallBytes/len(line)+1)+`{"entry":1,"saved":"last"}`), 0o600))
	if r, err := recall(path); err != nil || r.saved[1].ETag != "last" {
		t.Errorf("the last line is not read: %v", err)
	}
}
