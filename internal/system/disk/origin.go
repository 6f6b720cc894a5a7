package disk

// An Origin tells a file or folder from all others, under any name. The number alone would not, since a new file
// often gets that of a deleted one. A copy has another origin.
type Origin struct {
	_      struct{} `cbor:",toarray"`
	Number uint64
	Made   int64 // in nanoseconds since 1970
}

// OriginOf returns the origin of what is at path. It does not follow a symlink there.
func OriginOf(path string) Origin {
	if origin := originOf(path); origin.Known() {
		return origin
	}
	return Origin{}
}

// Known is false if the file was missing, or its drive does not keep both.
func (o Origin) Known() bool { return o.Number != 0 && o.Made > 0 }
