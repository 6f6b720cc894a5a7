package relay

import (
	"errors"
	"net/http"
	"slices"
	"strconv"
	"time"

	"baton/internal/core/delivery"
	"baton/internal/core/statement"
	"baton/internal/core/wire"
	"baton/internal/mech/holder"
	"baton/internal/mech/lotstore"
	"baton/internal/mech/transport"
)

const (
	// A piece moves in chunks, so that many slow readers need only one each.
	chunkBytes = lotstore.ShortReadBytes
	// While this much memory lasts, a piece is read from the disk in one go.
	wholesBytes = 20 << 20
	// A peer that moves less than a chunk in this time is cut off, unless the
	// relay's own limit is the cause.
	chunkTimeout = 30 * time.Second

	leastStreams, mostStreams = 12, 96
)

// outletBytes returns how much the relay has on its way out at once. Under an
// upload limit that is little, so that priorities decide who gets the link.
func outletBytes(uploadLimit int64) int {
	if uploadLimit <= 0 {
		return mostStreams * chunkBytes
	}
	return int(min(max(uploadLimit/2, leastStreams*chunkBytes), mostStreams*chunkBytes))
}

// chunkDeadline allows for a link that is shared by inFlight bytes under limit.
func chunkDeadline(inFlight int, limit int64) time.Time {
	if limit <= 0 {
		return time.Now().Add(chunkTimeout)
	}
	return time.Now().Add(chunkTimeout + time.Duration(int64(inFlight)/limit)*time.Second)
}

func (r *relay) refusing(serve func(http.ResponseWriter, *http.Request) error) http.HandlerFunc {
	return func(w http.ResponseWriter, req *http.Request) {
		// net/http reads what is left of a body, and must not wait for it for ever.
		if req.ContentLength != 0 {
			_ = http.NewResponseController(w).SetReadDeadline(time.Now().Add(chunkTimeout))
		}
		if err := serve(w, req); err != nil {
			transport.Refuse(w, r.refusal(err))
		}
	}
}

// A place is the piece that a request names.
type place struct {
	shelf    *lotstore.Shelf
	delivery *statement.Admitted
	lot, row int
}

func (r *relay) place(req *http.Request) (at place, err error) {
	id, idErr := delivery.ParseID(req.PathValue("delivery"))
	lot, lotErr := strconv.Atoi(req.PathValue("lot"))
	row, rowErr := strconv.Atoi(req.PathValue("row"))
	if errors.Join(idErr, lotErr, rowErr) != nil {
		return at, wire.Malformed.Refuse("the path names no piece")
	}
	at.lot, at.row = lot, row
	at.shelf, at.delivery, err = r.shelf(id)
	if err == nil && !at.delivery.Geometry.HasPiece(lot, row) {
		err = wire.Malformed.Refuse("the delivery has no such piece")
	}
	return at, err
}

func (r *relay) serveGet(w http.ResponseWriter, req *http.Request) error {
	at, err := r.place(req)
	if err != nil {
		return err
	}
	from, size := transport.Caller(req), at.delivery.Geometry.SealedBytes()
	get, err := holder.Header[wire.GetPiece](req.Header)
	if err != nil || get.Offset < 0 || get.Offset > size || get.Length < 0 || get.Length > size-get.Offset {
		return wire.Malformed.Refuse("the range is not within the piece")
	}
	isRelay, err := r.mayRead(req.Context(), at.delivery, from, get.Ticket)
	if err != nil {
		return err
	}
	if !isRelay || get.Priority < wire.Handoff || get.Priority > wire.Endangered {
		get.Priority = wire.Receiving
	}
	lot := at.shelf.Lot(at.lot)
	if lot == nil {
		return lotstore.ErrAbsent
	}
	if get.Voucher {
		voucher, err := lot.Voucher(at.row)
		if err != nil {
			return err
		}
		holder.SetHeader(w.Header(), voucher)
	}
	if get.Length == 0 {
		return http.NewResponseController(w).SetWriteDeadline(time.Now().Add(chunkTimeout))
	}
	// A range may reach into one more block than its length fills.
	blocks := (get.Offset%lotstore.BlockBytes + get.Length + lotstore.BlockBytes - 1) / lotstore.BlockBytes
	scratchBytes := min(blocks*lotstore.BlockBytes, chunkBytes)
	leave, err := r.outlet.enter(req.Context(), r.reader(at.delivery, from, isRelay), get.Priority, scratchBytes)
	if err != nil {
		return err
	}
	defer leave()
	if get.Length > chunkBytes {
		if whole, ok := r.wholes.TryGet(size); ok {
			defer r.wholes.Put(whole)
			return r.stream(w, lot, at.row, get, whole)
		}
	}
	scratch, err := r.chunks.Get(req.Context(), scratchBytes)
	if err != nil {
		return err
	}
	defer r.chunks.Put(scratch)
	return r.stream(w, lot, at.row, get, scratch)
}

// stream sends a range. If it fails midway, the reply is cut short of its stated
// length, which no client takes for a piece.
func (r *relay) stream(w http.ResponseWriter, lot *lotstore.Lot, row int, get wire.GetPiece, scratch []byte) error {
	for sent := 0; sent < get.Length; {
		part, err := lot.Read(row, get.Offset+sent, get.Length-sent, scratch)
		if sent == 0 {
			if err != nil {
				return err
			}
			w.Header().Set("Content-Type", "application/octet-stream")
			w.Header().Set("Content-Length", strconv.Itoa(get.Length))
		}
		if err == nil {
			err = r.send(w, part)
		}
		if err != nil {
			panic(http.ErrAbortHandler)
		}
		sent += len(part)
	}
	r.metrics.servedBytes.WithLabelValues(priorityNames[get.Priority]).Add(float64(get.Length))
	return nil
}

func (r *relay) send(w http.ResponseWriter, part []byte) error {
	control := http.NewResponseController(w)
	for chunk := range slices.Chunk(part, chunkBytes) {
		_ = control.SetWriteDeadline(chunkDeadline(r.outlet.size, r.node.Relay.UploadLimit))
		if _, err := w.Write(chunk); err != nil {
			return err
		}
	}
	return nil
}
