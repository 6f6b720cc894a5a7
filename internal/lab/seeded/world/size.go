package world

import (
	"baton/internal/core/codec"
	"baton/internal/engine/frame"
)

// FrameBytes returns the size of an encoded frame, without the bytes of a piece.
// The frequent ones have their usual size, since encoding each would take most of a run.
func FrameBytes(f frame.Frame) int {
	switch f.(type) {
	case frame.Ping, frame.Pong, frame.Ack:
		return 10
	case frame.Data, frame.Want, frame.Cancel, frame.Credit:
		return 54
	case frame.Have, frame.Put, frame.Vouch:
		return 114
	default:
		return 4 + len(codec.Encode(f))
	}
}
