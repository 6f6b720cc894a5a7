package admission

import (
	"baton/internal/core/fault"
	"baton/internal/core/geometry"
)

const (
	// RecordBytes is what one invite may have on each record node: all of its live
	// deliveries, and what its ended ones have left.
	RecordBytes = 1 << 30
	// ReceiptBytes is set aside for each recipient of a live delivery, whose
	// statements are never refused.
	ReceiptBytes = 8 << 10
	// A package that was handed off pays for a byte on record with this many of its own.
	bytesPerRecordByte = 10_000
)

// CheckRecordToOffer reports whether an invite that has so many bytes on record
// may make an offer. A quarter is kept for the deliveries that it has begun.
func CheckRecordToOffer(bytes int64) error { return checkRecord(bytes, RecordBytes/4*3) }

// CheckRecordToAdd reports whether an invite may grow to so many bytes on record.
func CheckRecordToAdd(bytes int64) error { return checkRecord(bytes, RecordBytes) }

func checkRecord(bytes, limit int64) error {
	if bytes <= limit {
		return nil
	}
	return fault.WithHint(fault.Later.Errorf("the records of your deliveries take %s, and the limit is %s", size(bytes), size(limit)),
		"wait until live deliveries have ended, or ask the network's operator for a new invite")
}

// Kept returns what an ended delivery's record costs its invite from then on. The record of a large package that
// was handed off is free.
func Kept(recordBytes int64, g geometry.Geometry, handedOff bool) int64 {
	if handedOff {
		recordBytes -= g.ContentBytes / bytesPerRecordByte
	}
	return max(0, recordBytes)
}
