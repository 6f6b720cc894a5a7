// Package spindle puts ext4 on a model of a spinning disk. It needs root on Linux.
//
// The disk has one head. A request pays for the seek, which grows with the root of the
// distance, for the wait until its sector comes round, and for its bytes. The image stands
// for the whole stroke, so it is a scale model. The disk takes the quickest of the
// waiting requests next, reads ahead while idle, and caches writes until a flush. It has no
// zones and is not shingled, so real disks are often worse.
package spindle

import "time"

// A Kind is a disk's mechanics.
type Kind struct {
	rate          float64 // bytes a second, in order
	rpm           float64
	stroke, flush time.Duration // the longest seek, and a flush of an empty cache
	depth         int           // how many waiting reads it chooses from
	cache         int64         // bytes of writes that it holds and reorders
}

// Kinds has the disks by name. From the first, fio gets 74 random reads a second, or 180 with 32 queued.
// With a seek for each 4 MiB it reads 101 MB/s beside writes of 25.
var Kinds = map[string]Kind{
	"desktop": {rate: 180e6, rpm: 7200, stroke: 15 * time.Millisecond, flush: 10 * time.Millisecond, depth: 32, cache: 32 << 20},
	"usb":     {rate: 130e6, rpm: 5400, stroke: 15 * time.Millisecond, flush: 25 * time.Millisecond, depth: 1, cache: 8 << 20},
}

// Command is the one by which the lab's program calls [Serve], with the same arguments.
const Command = "spindle"
