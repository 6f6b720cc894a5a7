// Package recipient fetches a delivery, checks it, writes it and signs for it.
// docs/receiving.md gives the order of the steps, and what a kill between any
// two of them leaves.
package recipient

import (
	"baton/internal/core/delivery"
	"baton/internal/core/digest"
	"baton/internal/mech/home"
	"baton/internal/mech/progress"
	"baton/internal/mech/transport"
)

// Options say who works on which delivery.
type Options struct {
	Home     *home.Home
	Client   *transport.Client
	Progress *progress.Tracker
	Delivery delivery.ID

	// The rest is for [Receive].
	Out       string   // the folder that gets the package
	Overwrite bool     // replace files and links that are in the way
	Only      []string // patterns of the wanted entries
	Entries   []int    // more wanted entries, by index in the listing; with neither, all are wanted
}

// A Result describes what [Receive] left on disk.
type Result struct {
	Delivery delivery.ID
	Root     digest.Hash
	Bytes    int64 // of the wanted files
	Path     string
	Complete bool // the receipt is on record; false for a part of the package
}
