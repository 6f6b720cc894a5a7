// Package series works out who has which version of a package.
//
// It goes by keys alone. The sender's name for a link or a team says nothing of who has signed: a link belongs to
// whoever uses it first, and one name may be given to several links in turn.
package series

import (
	"slices"

	"baton/internal/core/identity"
	"baton/internal/core/record"
)

// A Signer is a key, with the latest version that it has signed for.
type Signer struct {
	Key     identity.ID
	Version *record.Record
	Line    record.Recipient // the key's line in that version
	// Revoked says that the key is revoked in that version, or in the last one that was handed off and names it.
	Revoked bool
}

// Signers returns each key that has signed for one of the versions, in the order of their first receipts' lines.
// The versions must come oldest first.
func Signers(versions []*record.Record) (all []Signer) {
	at := map[identity.ID]int{}
	for _, version := range versions {
		for _, line := range linesByKey(version) {
			key := line.Signer()
			i, known := at[key]
			switch signer := (Signer{key, version, line, line.Revoked}); {
			case line.State == record.Complete && known:
				all[i] = signer
			case line.State == record.Complete:
				at[key], all = len(all), append(all, signer)
			case known && version.Certificate != nil: // the other versions don't know of an upload
				all[i].Revoked = all[i].Line.Revoked || line.Revoked
			}
		}
	}
	return all
}

// linesByKey returns for each key the line that [record.Record.Recipient] would. It leaves out the unused links.
func linesByKey(r *record.Record) (lines []record.Recipient) {
	at := map[identity.ID]int{}
	for _, line := range r.Recipients {
		switch i, known := at[line.Signer()]; {
		case line.Signer() == identity.ID{}:
		case !known:
			at[line.Signer()], lines = len(lines), append(lines, line)
		case lines[i].Revoked && !line.Revoked:
			lines[i] = line
		}
	}
	return lines
}

// House returns the sender's name for a line, if that stands for the line alone: the name of a link, or of a team of
// one. A later version names a link's owner as such a team.
func House(r *record.Record, line record.Recipient) string {
	if line.Team == "" {
		return line.Link
	} else if slices.ContainsFunc(r.Recipients, func(other record.Recipient) bool { return other.Team == line.Team && other.ID != line.ID }) {
		return ""
	}
	return line.Team
}

// CameByLink reports whether key has used a link of that name, in any of the versions.
func CameByLink(versions []*record.Record, key identity.ID, name string) bool {
	return slices.ContainsFunc(versions, func(version *record.Record) bool {
		return slices.ContainsFunc(version.Recipients, func(line record.Recipient) bool { return SameHouse(line.Link, name) && line.Owner == key })
	})
}
