package sim

import (
	"math"
	"slices"

	"baton/internal/core/codec"
	"baton/internal/core/custody"
	"baton/internal/core/delivery"
	"baton/internal/core/digest"
	"baton/internal/core/identity"
	"baton/internal/core/signed"
	"baton/internal/core/statement"
)

// describeHandoff counts the copies afresh, without the rules that the roll call used.
func (d *job) describeHandoff() *Handoff {
	w := d.w
	h := &Handoff{
		Job: d.Job, Queued: d.tally.admitted - d.offered, Wait: w.now - d.offered,
		RollCall: w.now - d.upload.sentAt, Rounds: d.upload.rounds, Lots: d.g.Lots(), Pieces: d.pieces(),
	}
	h.Stretch = stretch(h.Wait, d.Bytes, d.Bandwidth)
	lotsOf := map[relayIndex][]int{}
	for i := range d.stripes {
		volunteers, first := make([][]string, d.g.Width()), make([]int, d.g.Width())
		for _, c := range d.stripes[i].copies {
			r := &w.all[c.relay]
			if !r.alive {
				continue
			}
			lotsOf[c.relay] = append(lotsOf[c.relay], d.g.Lot(i, int(c.column)))
			if !slices.Contains(volunteers[c.column], r.Volunteer) {
				volunteers[c.column] = append(volunteers[c.column], r.Volunteer)
			}
			first[c.column] += one(c.first)
		}
		for column := range volunteers {
			h.Gaps += one(len(volunteers[column]) < d.copies())
			h.Stale += one(first[column] < d.copies())
			h.Void += one(first[column] == 0)
		}
	}
	h.Holders, h.RecordBytes = len(lotsOf), d.recordBytes(lotsOf)
	return h
}

func one(b bool) int {
	if b {
		return 1
	}
	return 0
}

const (
	// wrappedKeyBytes is an ML-KEM-768 and X25519 encapsulation, a key and a tag.
	wrappedKeyBytes = 1088 + 32 + 32 + 16
	// votes are on each of the sender's statements, with seven record nodes.
	votes = 5
	// membershipBytes bounds the invite and the claim in an offer.
	membershipBytes = 1024
	longAddr        = "[2001:db8:1234:5678:9abc:def0:1234:5678]:40000"
	lateTime        = math.MaxInt64 >> 20
)

func envelope[T signed.Body](body T) signed.Message {
	return signed.Attach(identity.Card{}, body, identity.Signature{})
}

func sizeOf[T signed.Body](body T) int { return len(codec.Encode(envelope(body))) }

// recordBytes encodes the delivery's whole record, attachments included, with
// blank keys and signatures.
func (d *job) recordBytes(lotsOf map[relayIndex][]int) int {
	var call custody.RollCall
	for _, lots := range lotsOf {
		record := custody.Record{Seq: uint64(len(lots)), Lots: delivery.Lots(lots...)}
		call.Receipts = append(call.Receipts, custody.Receipt{Addr: longAddr, Record: envelope(record)})
	}
	stamps := votes * sizeOf(statement.Timestamp{Time: lateTime})
	naming := sizeOf(statement.Recipients{Time: lateTime, Named: make([]statement.Recipient, 1)}) + votes*sizeOf(statement.Vote{})
	for holder := range lotsOf {
		if placed := d.holdings[holder].placed; placed.Len() > 0 {
			call.Placements = append(call.Placements, custody.Placement{Lots: placed})
		}
	}
	sender := sizeOf(statement.Offer{Geometry: d.g, Time: lateTime}) + membershipBytes +
		stamps +
		sizeOf(statement.Seal{}) + sizeOf(statement.Certificate{Time: lateTime}) +
		votes*(senderStatements*sizeOf(statement.Vote{})+sizeOf(statement.ReleaseVote{Reason: statement.Delivered}))
	each := naming + stamps + 2*wrappedKeyBytes + sizeOf(statement.Collected{Time: lateTime}) + sizeOf(statement.Complete{}) +
		(Receipts-2)*sizeOf(statement.Progress{Time: lateTime})
	return sender + d.g.Lots()*len(digest.Hash{}) + len(codec.Encode(call)) + d.Recipients*each
}
