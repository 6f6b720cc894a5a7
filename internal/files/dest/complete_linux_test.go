package dest

import (
	"context"
	"path/filepath"
	"testing"

	"baton/internal/lab/kit/treetest"
)

func TestACompletedFileIsReadBackOnlyIfItsCopyIsInDoubt(t *testing.T) {
	needTrueTimes(t)
	const own = largeFileBytes/2 + 1 // so that some is copied also where the rest is cloned
	for _, trouble := range []string{"none", "misread", "touched"} {
		p := pack(t, files{"film/a": noise(largeFileBytes), "film/b": "b"})
		out := treetest.Write(t, t.TempDir(), files{"film/a": string(p.contents[:largeFileBytes-3]) + "old"})
		d, err := Open(t.Context(), out, p.listing, Options{Consent: Consent{Overwrite: true}})
		must(t, err)
		must(t, d.WriteAt(p.contents[own:], own))
		must(t, d.stage.copyBorrowed(t.Context(), d.prints, func(ctx context.Context, files *View, ranges []Range) ([]Range, error) {
			wrong, err := p.check(ctx, files, ranges)
			switch trouble {
			case "misread":
				wrong = ranges
			case "touched":
				tagQuietly(t, filepath.Join(out, "film/a"))
			}
			return wrong, err
		}))
		p.read.Store(0)
		_, err = d.Commit(t.Context(), p.check)
		if must(t, err); p.read.Load() >= largeFileBytes != (trouble != "none") {
			t.Errorf("trouble: %s; %d bytes were read back", trouble, p.read.Load())
		}
		must(t, d.Finish())
		expect(t, out, p.files)
	}
}
