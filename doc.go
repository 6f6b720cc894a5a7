// Package baton sends, receives and follows deliveries from a Go program. The
// command line and the web page are built on it, and share its homes: what one
// began, another can resume.
//
// A [Client] acts as the user of one home. [Join] makes a home from an invite,
// [Visit] makes one from a link, and [Open] opens one.
//
//	client, err := baton.Open("")
//	...
//	sent, err := client.Send(ctx, baton.SendOptions{Paths: []string{"Reel 1"}, To: baton.Who{People: []string{"bob"}}})
//
// [Verify] checks a proof of delivery, and needs no home and no network.
//
// # Naming a delivery
//
// A parameter called delivery is a delivery's id, its root, a unique start of either, or
// a link that this home has used. What can't be undone needs [LeastToEnd] characters.
//
// # Waiting and progress
//
// A call waits out temporary trouble, such as a full network or record nodes that are down, until
// its context ends. A send or receive that was cut short resumes when it is called again with the
// same options. [Observe] returns a context whose calls report progress and warnings, and give
// up when they stall.
//
// # Errors
//
// Each error is an [*Error]. Use [errors.Is] with [ErrUsage], [ErrNotFound], [ErrIntegrity],
// [ErrLocal] and [ErrLater], which are the classes of the command line's exit codes, or with
// the context's error.
//
// Names, titles and notes are other people's text, as they wrote it.
package baton
