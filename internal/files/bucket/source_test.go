package bucket

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"testing"

	"baton/internal/core/fault"
	"baton/internal/files/endpoint"
	"baton/internal/files/source"
	"baton/internal/lab/kit/treetest"
)

func (f *fake) scan(t *testing.T, exclude ...string) (endpoint.Source, error) {
	found, err := f.Scan(t.Context(), t.Context(), "s3://b/reel", source.Options{Exclude: exclude})
	if err == nil {
		t.Cleanup(func() { _ = found.Close() })
	}
	return found, err
}

func named(keys ...string) map[string][]byte {
	all := map[string][]byte{}
	for _, key := range keys {
		if all["reel/"+key] = nil; !strings.HasSuffix(key, "/") {
			all["reel/"+key] = []byte(key)
		}
	}
	return all
}

func TestKeysBecomeAListing(t *testing.T) {
	f := newFake(t, named("a.txt", "a/b+c d", "a/", "a-b/c", "hollow/", "Thumbs.db", "._font", "x.tmp", "._x.tmp", "old/a//b", "old/c"))
	found, err := f.scan(t, "*.tmp", "old")
	treetest.Must(t, err)
	var paths []string
	for i := range found.Listing().Entries {
		paths = append(paths, found.Listing().Path(i))
	}
	if want := "reel reel/._font reel/a reel/a/b+c d reel/a-b reel/a-b/c reel/a.txt reel/hollow"; strings.Join(paths, " ") != want {
		t.Errorf("got %q", paths)
	}
	_, err = f.scan(t, "old", "take/2")
	wantFailure(t, err, fault.Usage, "matches nothing")
}

func TestKeysThatNoFolderCanHoldAreAllNamed(t *testing.T) {
	objects := named("a//b", "c/../d", "f", "f/g", "/lead", "fine")
	objects["reel/full/"] = []byte{1}
	_, err := newFake(t, objects).scan(t)
	wantFailure(t, err, fault.Local, "reel/a//b", "reel/c/../d", "reel/f/g", "reel//lead", "reel/full")
}

func TestAnyChangeShowsInASecondListing(t *testing.T) {
	for key, change := range map[string]func(*fake){
		"reel/b":  func(f *fake) { f.put("reel/b", []byte("B")) },
		"reel/aa": func(f *fake) { f.put("reel/aa", nil) },
		"reel/z":  func(f *fake) { f.put("reel/z", nil) },
		"reel/a":  func(f *fake) { delete(f.objects, "reel/a") },
		"":        func(f *fake) { f.put("reel/x.tmp", nil) },
	} {
		f := newFake(t, named("a", "b", "c"))
		found, err := f.scan(t, "*.tmp")
		treetest.Must(t, err)
		change(f)
		later, err := f.scan(t, "*.tmp")
		treetest.Must(t, err)
		same, err := found.Unchanged(t.Context())
		if err != nil || same != (key == "") || found.Changed() != key || same != (later.Fingerprint() == found.Fingerprint()) {
			t.Errorf("after a change of %q: %t, %q, %v", key, same, found.Changed(), err)
		}
	}
}

func TestAListingThatIsCutShortIsRefused(t *testing.T) {
	for _, page := range []string{
		"<ListBucketResult><IsTruncated>true</IsTruncated></ListBucketResult>",
		"<ListBucketResult><IsTruncated>true</IsTruncated><NextContinuationToken>2</NextContinuationToken></ListBucketResult>",
		"<html>Please log in</html>", "",
	} {
		f := newFake(t, named("a", "b", "c"))
		f.hook = func(w http.ResponseWriter, r *http.Request) bool {
			if r.URL.Query().Has("continuation-token") {
				fmt.Fprint(w, page)
			}
			return r.URL.Query().Has("continuation-token")
		}
		_, err := f.scan(t)
		wantFailure(t, err, fault.Local, "cut the listing short")
	}
}

func TestAPageThatEndsBetweenTwoKeysIsAskedForAgain(t *testing.T) {
	f, cut := newFake(t, named("a", "b")), false
	f.hook = func(w http.ResponseWriter, r *http.Request) bool {
		if cut || r.Method == http.MethodHead {
			return false
		}
		cut = true
		fmt.Fprint(w, "<ListBucketResult><IsTruncated>false</IsTruncated><Contents><Key>reel/a</Key><ETag>e</ETag><Size>1</Size></Contents>")
		return true
	}
	found, err := f.scan(t)
	if treetest.Must(t, err); found.Listing().Files() != 2 {
		t.Errorf("the listing has %d files", found.Listing().Files())
	}
}

func TestArchivedObjectsAreRefusedUntilTheyAreRestored(t *testing.T) {
	f := newFake(t, named("cold", "thawing", "restored", "tiered", "tiered and cold", "instant"))
	f.classes = map[string]string{
		"reel/cold": "DEEP_ARCHIVE", "reel/thawing": "GLACIER", "reel/restored": "GLACIER",
		"reel/tiered": "INTELLIGENT_TIERING", "reel/tiered and cold": "INTELLIGENT_TIERING", "reel/instant": "GLACIER_IR",
	}
	f.hook = func(w http.ResponseWriter, r *http.Request) bool {
		switch strings.TrimPrefix(r.URL.Path, "/b/reel/") {
		case "thawing":
			w.Header().Set("X-Amz-Restore", `ongoing-request="true"`)
		case "restored":
			w.Header().Set("X-Amz-Restore", `ongoing-request="false", expiry-date="Fri, 21 Dec 2040 00:00:00 GMT"`)
		case "tiered and cold":
			w.Header().Set("X-Amz-Archive-Status", "ARCHIVE_ACCESS")
		}
		return false
	}
	_, err := f.scan(t)
	wantFailure(t, err, fault.Local, "reel/cold: is archived in DEEP_ARCHIVE", "reel/thawing", "reel/tiered and cold")
	_, err = f.scan(t, "*cold", "thawing")
	treetest.Must(t, err)
}

func TestAReadChecksWhatAServerMayIgnore(t *testing.T) {
	for header, want := range map[string]string{"If-Match": "changed after it was listed", "Range": "other bytes than those asked for"} {
		f := newFake(t, map[string][]byte{"reel/a": []byte("first")})
		found, err := f.scan(t)
		treetest.Must(t, err)
		if f.hook = func(_ http.ResponseWriter, r *http.Request) bool { r.Header.Del(header); return false }; header == "If-Match" {
			f.put("reel/a", []byte("later"))
		}
		wantFailure(t, found.ReadAt(make([]byte, 2), 1), fault.Local, want)
	}
}

func TestReadingAheadCostsNoBytesInAnyPattern(t *testing.T) {
	const piece, pieces = 1 << 20, 96
	data := random(pieces * piece)
	f := newFake(t, map[string][]byte{"reel/a": data[:1000], "reel/b": data[1000 : 70*piece+5], "reel/c": data[70*piece+5:]})
	inOrder := make([]int, pieces)
	for i := range inOrder {
		inOrder[i] = i
	}
	jumbled, draws := slices.Clone(inOrder), rand.New(rand.NewPCG(1, 2))
	for some := range slices.Chunk(jumbled, 16) {
		draws.Shuffle(len(some), func(a, b int) { some[a], some[b] = some[b], some[a] })
	}
	for name, order := range map[string][]int{"in order": inOrder, "jumbled": jumbled, "a column": {3, 35, 67}, "one again": slices.Insert(slices.Clone(inOrder), 80, 2)} {
		found, err := f.scan(t)
		treetest.Must(t, err)
		f.read.Store(0)
		got := make([]byte, piece)
		for _, i := range order {
			if treetest.Must(t, found.ReadAt(got, int64(i)*piece)); !bytes.Equal(got, data[i*piece:][:piece]) {
				t.Fatalf("%s: piece %d is wrong", name, i)
			}
		}
		if read := f.read.Load(); read > int64(len(order))*piece {
			t.Errorf("%s: %d pieces cost %d bytes", name, len(order), read)
		}
	}
}

func TestKeysThatAllowOnlyTheSourceAreEnough(t *testing.T) {
	for allowed, objects := range map[string]map[string][]byte{"reel/": named("a"), "/b/reel": {"reel": {1}}} {
		f := newFake(t, objects)
		f.hook = func(w http.ResponseWriter, r *http.Request) bool {
			denied := r.URL.Query().Get("prefix") != allowed && r.URL.Path != allowed
			if denied {
				w.WriteHeader(http.StatusForbidden)
			}
			return denied
		}
		_, err := f.scan(t)
		treetest.Must(t, err)
	}
}

func TestAPatternWithTwoReadingsIsRefusedAsOnADisk(t *testing.T) {
	f := newFake(t, named("contracts/star", "day1/contracts/extra", "reel/secret", "secret", ".local/share/Trash/old"))
	for pattern, missed := range map[string]string{"*/contracts": "reel/contracts", "reel/secret": "reel/reel/secret"} {
		_, err := f.scan(t, pattern)
		wantFailure(t, err, fault.Usage, missed)
	}
	found, err := f.scan(t, "contracts", "./secret", "**/extra")
	treetest.Must(t, err)
	var paths []string
	for i := range found.Listing().Entries {
		paths = append(paths, found.Listing().Inner(i))
	}
	if want := ". .local .local/share day1 reel reel/secret"; strings.Join(paths, " ") != want {
		t.Errorf("got %q", paths)
	}
}
