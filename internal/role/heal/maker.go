package heal

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"baton/internal/core/crypt"
	"baton/internal/core/digest"
	"baton/internal/core/geometry"
	"baton/internal/core/parity"
	"baton/internal/files/endpoint"
	"baton/internal/files/tree"
	"baton/internal/home"
	"baton/internal/system/buffer"
)

// errNotAtHand is a reader's answer for bytes that the files don't have.
var errNotAtHand = errors.New("the files do not have those bytes")

// A maker makes the pieces of one delivery. What the files lack, such as the parts of an earlier version that a later
// one has changed, it takes from the relays, or rebuilds from the rest of its row.
type maker struct {
	home     *home.Home
	geometry geometry.Geometry
	key      crypt.Key
	roots    []digest.Hash
	listing  []byte          // nil if it is not at hand
	contents endpoint.Reader // nil if none are
	// name, if not nil, adds the files that a data piece lies in to some problems.
	name func(index int, problems *tree.Problems)
	// advice says what to do if a missing lot can't be made.
	advice string

	proven map[int][]digest.Hash // the piece hashes of the missing lots that the files give whole
	seen   map[int]bool          // the stripes that were read since relays last took bytes; reading one again is no progress
	reader tree.Reader
	row    [][]byte // the buffers of [maker.makeRow], by column
}

// seal makes a data piece from the files. It is safe for concurrent use.
func (m *maker) seal(index int, sealed []byte, hasRead func()) (err error) {
	span, key, plain := m.geometry.Span(index), m.key, crypt.Plain(sealed)
	switch {
	case span.Length == 0:
	case span.Listing && m.listing != nil:
		copy(plain, m.listing[span.Offset:])
	case span.Listing || m.contents == nil:
		err = errNotAtHand
	default:
		err = m.contents.ReadAt(plain[:span.Length], span.Offset)
	}
	if hasRead(); err != nil {
		return err
	}
	if clear(plain[span.Length:]); span.Listing {
		key = key.Listing()
	}
	key.Seal(sealed, plain, index)
	return nil
}

// An origin says where a piece of a row has come from.
type origin uint8

const (
	nowhere origin = iota
	fromFiles
	fromRelays
	derived // from the rest of its row
)

// makeRow fills m.row with the pieces that the files give, and with the wanted columns as far as it can. saw gets each
// piece from the files, on any goroutine.
func (m *maker) makeRow(ctx context.Context, s *stock, stripe, row int, wanted []int, saw func(column int)) ([]origin, error) {
	g := m.geometry
	for len(m.row) < g.Width() {
		m.row = append(m.row, buffer.New(g.SealedBytes()))
	}
	origins := make([]origin, g.Width())
	err := m.reader.Row(g.Data, func(column int, hasRead func()) error {
		switch err := m.seal(g.Index(g.Lot(stripe, column), row), m.row[column], hasRead); {
		case err == nil:
			origins[column] = fromFiles
			saw(column)
		case !errors.Is(err, errNotAtHand):
			return err
		}
		return context.Cause(ctx)
	})
	wanted = slices.DeleteFunc(slices.Clone(wanted), func(column int) bool { return origins[column] != nowhere })
	if err != nil || len(wanted) == 0 {
		return origins, err
	}
	inputs, err := m.gather(ctx, s, stripe, row, origins)
	if len(inputs) < g.Data {
		return origins, err
	}
	code := parity.New(g)
	return origins, tree.Each(ctx, len(wanted), func(i int) error {
		column := wanted[i]
		if origins[column] != nowhere {
			return nil
		}
		weights, err := code.Weights(g.Width(), inputs, column)
		clear(m.row[column])
		for at, weight := range weights {
			weight.Add(m.row[column], m.row[inputs[at]])
		}
		origins[column] = derived
		return err
	})
}

// gather downloads pieces of a row until it has enough to derive the others, and returns their columns. It returns
// fewer, and no error, if the relays don't have enough.
func (m *maker) gather(ctx context.Context, s *stock, stripe, row int, origins []origin) (inputs []int, failure error) {
	g := m.geometry
	var offered []int
	for column, from := range origins {
		if from != nowhere {
			inputs = append(inputs, column)
		} else if s.held.Has(g.Lot(stripe, column)) {
			offered = append(offered, column)
		}
	}
	for lacking := g.Data - len(inputs); lacking > 0 && lacking <= len(offered); lacking = g.Data - len(inputs) {
		batch, failures := offered[:lacking], make([]error, lacking)
		err := tree.Each(ctx, lacking, func(i int) error {
			failures[i] = s.fetch(ctx, g.Lot(stripe, batch[i]), row, m.row[batch[i]])
			return nil
		})
		if err != nil {
			return nil, err
		}
		for i, column := range batch {
			if failure = cmp.Or(failures[i], failure); failures[i] == nil {
				origins[column], inputs = fromRelays, append(inputs, column)
			}
		}
		offered = offered[lacking:]
	}
	slices.Sort(inputs)
	return inputs, failure
}

// recover returns the plain bytes of the data pieces in [from, to), which the maker lacks. If they can't be had, the
// error is [errNotAtHand].
func (m *maker) recover(ctx context.Context, s *stock, from, to int, advance func()) (plain []byte, _ error) {
	g := m.geometry
	sealed := buffer.New(g.SealedBytes())
	for index := from; index < to; index++ {
		lot, row := g.Locate(index)
		if s.fetch(ctx, lot, row, sealed) != nil {
			origins, err := m.makeRow(ctx, s, g.Stripe(lot), row, []int{g.Column(lot)}, func(int) {})
			if err != nil || origins[g.Column(lot)] == nowhere {
				return nil, cmp.Or(err, errNotAtHand)
			}
			copy(sealed, m.row[g.Column(lot)])
		}
		span, key := g.Span(index), m.key
		if span.Listing {
			key = key.Listing()
		}
		if key.Open(crypt.Plain(sealed), sealed, index) != nil { // it was derived from other bytes than those that were sent
			return nil, fmt.Errorf("%w: with the parity on the relays, they do not give the list of files", ErrDiffers)
		}
		plain = append(plain, crypt.Plain(sealed)[:span.Length]...)
		advance()
	}
	return plain, nil
}
