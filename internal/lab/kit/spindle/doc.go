// Package spindle makes a file behave like a spinning disk, so that a file system can be timed on it.
// It needs root on Linux.
//
// The disk has one head. A request pays for the seek, which grows with the root of the
// distance, for the wait until its sector comes round, and for its bytes. The image stands
// for the whole stroke, so a small one is a scale model. The disk takes the quickest of the
// waiting requests next, reads ahead while idle, and caches writes until a flush. It has no
// zones and is not shingled, so real disks are often worse.
package spindle
