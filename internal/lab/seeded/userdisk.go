package seeded

import (
	"errors"
	"time"

	"baton/internal/core/geometry"
	"baton/internal/lab/seeded/world"
	"baton/internal/lab/workload"
)

const (
	// A user's memory holds a package of up to cachedBytes. A larger one lies on a spinning disk,
	// or on an array that is arrayLead times as fast as the line, if that is faster.
	cachedBytes  = 16e9
	spinningRate = 180e6
	arrayLead    = 1.5
)

// A diskKind says what the programs must read to rule out other writers.
type diskKind uint8

const (
	localDisk    diskKind = iota // nothing
	sharedFrames                 // each byte once more, beside the transfer
	sharedFile                   // the same, but a recipient reads after the download
)

// A userDisk holds a user's package. It has a rate and no seeks, and costs nothing if the rate is 0.
type userDisk struct {
	world.Worker
	rate float64
	kind diskKind

	owed    int64  // bytes that are still to be read beside the transfer
	settled func() // waits for those
}

func usualDisk(t *Transfer) userDisk {
	if t.Of.bytes() <= cachedBytes {
		return userDisk{}
	}
	return userDisk{rate: max(spinningRate, arrayLead*t.Trip.PayloadRate())}
}

func (t *Transfer) rowBytes() int64 { return int64(t.Of.Geometry.Data * t.Of.Geometry.PieceBytes) }

func (t *Transfer) diskTime(bytes int64) time.Duration {
	return world.TimeFor(bytes*t.Of.net.weight(), t.disk.rate)
}

// useDisk calls done when the disk has moved some bytes, or all but so many of them and of its earlier work.
func (t *Transfer) useDisk(bytes, allBut int64, done func()) {
	if t.disk.rate == 0 {
		done()
		return
	}
	t.AfterAlone(t.disk.Book(t.Node, t.diskTime(bytes))-t.diskTime(allBut), done)
}

func (t *Transfer) readDisk(bytes int64, done func()) { t.useDisk(bytes, 0, done) }

// writeDisk calls done once the bytes are in the cache, which holds a band.
func (t *Transfer) writeDisk(bytes int64, done func()) {
	t.useDisk(bytes, geometry.BandRows*t.rowBytes(), done)
}

// readBeside has some bytes read a row at a time, in turns with the transfer's own use of the disk.
func (t *Transfer) readBeside(bytes int64) {
	if t.disk.rate == 0 || bytes == 0 {
		return
	}
	if t.disk.owed += bytes; t.disk.owed == bytes {
		t.readOwed()
	}
}

func (t *Transfer) readOwed() {
	d, bytes := &t.disk, min(t.disk.owed, t.rowBytes())
	t.readDisk(bytes, func() {
		if d.owed -= bytes; d.owed > 0 {
			t.readOwed()
		} else if settled := d.settled; settled != nil {
			d.settled = nil
			settled()
		}
	})
}

// settleDisk calls done once the disk has nothing left to read or write.
func (t *Transfer) settleDisk(done func()) {
	if t.disk.owed == 0 {
		t.readDisk(0, done)
	} else {
		t.disk.settled = func() { t.readDisk(0, done) }
	}
}

// onDisks is a delivery between two disks that are 1.5 times as fast as their users' lines.
func onDisks(name, about string, kind diskKind, sendFloor, receiveFloor float64) Scenario {
	return Scenario{
		Name: name, About: about,
		work: func(seed uint64) workload.Workload {
			line := workload.Line{Region: int(seed % 3), Mbit: 10}
			d := single(270*line.PayloadRate(), line, line)
			d.Geometry = &geometry.Geometry{ListingBytes: listingBytes, ContentBytes: d.Bytes, PieceBytes: 64 << 10, Data: 16, Parity: 1, StripeRows: 32}
			return plain(seed, 40, 3, d)
		},
		prepare: func(net *Network) {
			for _, t := range net.Transfers {
				t.disk = userDisk{rate: arrayLead * t.Trip.PayloadRate(), kind: kind}
			}
		},
		goals: func(net *Network) (missed error) {
			for _, t := range net.Transfers {
				stretch, floor := t.Outcome().Stretch(), receiveFloor
				if t.Sends() {
					floor = sendFloor
				}
				missed = errors.Join(missed,
					miss(stretch >= floor, "%s has a stretch of %.3f, which its disk does not allow", t.Name, stretch),
					slow(stretch <= floor+0.1, "%s has a stretch of %.3f, and its floor is %.3f", t.Name, stretch, floor))
			}
			return missed
		},
	}
}

var diskScenarios = []Scenario{
	onDisks("disks-local", "both users have a local disk that is little faster than their link", localDisk, 1, 1),
	onDisks("disks-shared-frames", "both users have frames on such a share", sharedFrames, 2/arrayLead, 2/arrayLead),
	onDisks("disks-shared-file", "both users have one file on such a share", sharedFile, 2/arrayLead, 1+1/arrayLead),
}
