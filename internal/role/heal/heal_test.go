package heal

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"baton/internal/core/delivery"
	"baton/internal/core/geometry"
	"baton/internal/core/patch"
	"baton/internal/core/placement"
	"baton/internal/remote/census"
)

// stockWithout returns the stock of four stripes of 4+2 lots, of which some are missing.
func stockWithout(missing ...int) *stock {
	g := geometry.Geometry{ListingBytes: 1, ContentBytes: 15 * geometry.Align, PieceBytes: geometry.Align, Data: 4, Parity: 2, StripeRows: 1}
	s := &stock{Census: census.New(census.Config{Terms: placement.Terms{Geometry: g}})}
	for lot := range g.Lots() {
		if !slices.Contains(missing, lot) {
			s.held = s.held.Union(delivery.Lots(lot))
		}
	}
	return s
}

func TestAMissingBorrowedLotIsNoSuccess(t *testing.T) {
	if err := checkBorrowed([]*stock{stockWithout(), stockWithout()}); err != nil {
		t.Errorf("with every lot: %v", err)
	}
	for want, missing := range map[string][]int{"are missing": {7}, "are lost": {0, 18, 19, 20}} {
		if err := checkBorrowed([]*stock{stockWithout(), stockWithout(missing...)}); !errors.Is(err, ErrOutOfReach) || !strings.Contains(err.Error(), want) {
			t.Errorf("without the lender's lots %v: %v, want that they %s", missing, err, want)
		}
	}
}

// planFor describes the tasks for [stockWithout].
func planFor(missing ...int) (text []string) {
	s := stockWithout(missing...)
	tasks, _ := (&healing{makers: []*maker{{geometry: s.Terms.Geometry}}}).plan([]*stock{s})
	for _, t := range tasks {
		text = append(text, fmt.Sprint(t.need, " of ", t.lots))
	}
	return text
}

func TestThePlanMakesLostStripesReadableBeforeAnythingElse(t *testing.T) {
	for _, c := range []struct {
		missing []int
		want    []string
	}{
		{nil, nil},
		{[]int{0, 7, 11}, []string{"2 of [7 11]", "1 of [0]"}},
		{[]int{0, 7, 11, 18, 19, 21, 23}, []string{"2 of [18 19 21]"}},
		{[]int{0, 4, 5, 7, 18, 19, 20}, []string{"1 of [0]", "1 of [18 19 20]"}},
	} {
		if got := planFor(c.missing...); !slices.Equal(got, c.want) {
			t.Errorf("without the lots %v it uploads %q, want %q", c.missing, got, c.want)
		}
	}
}

type text string

func (s text) ReadAt(p []byte, off int64) error {
	copy(p, s[off:])
	return nil
}

func TestAVersionGivesOnlyTheBytesThatItHas(t *testing.T) {
	// The base is "abcdefgh", and the version has moved its end, repeated "b" and replaced "de".
	layout := patch.NewLayout([]patch.Extent{{Shared: true, Off: 5, Length: 3}, {Length: 2}, {Shared: true, Length: 3}, {Shared: true, Off: 1, Length: 1}})
	const version = text("fghXYabcb")
	base := mapped{places: layout.Map(true), version: version}
	carried, lacking := mapped{[]byte("123"), 3, layout.Map(false), version}, mapped{nil, 3, layout.Map(false), version}
	for _, c := range []struct {
		from mapped
		off  int64
		want string // with "?" for a byte that is not at hand
	}{
		{base, 0, "abc"}, {base, 5, "fgh"}, {base, 2, "c?"}, {base, 4, "?f"}, {base, 0, "abc??fgh"},
		{carried, 0, "12"}, {carried, 2, "3XY"}, {lacking, 2, "?X"}, {lacking, 3, "XY"},
	} {
		got := make([]byte, len(c.want))
		err := c.from.ReadAt(got, c.off)
		if absent := strings.Contains(c.want, "?"); errors.Is(err, errNotAtHand) != absent || !absent && string(got) != c.want {
			t.Errorf("at %d it reads %q with %v, want %q", c.off, got, err, c.want)
		}
	}
}
