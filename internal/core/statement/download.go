package statement

import "baton/internal/core/digest"

// A DownloadID tells one download from all others, also from those with the same key. It is random.
type DownloadID [16]byte

// A mark is markPrefix, a byte that is 1 if the download has finished and 2 if it is paused, its id, and zeros.
const markPrefix = "download"

// Mark returns the [Progress.Mark] of the download's reports. Once it has finished, it needs the data no more.
func (d DownloadID) Mark(finished bool) (mark digest.Hash) {
	copy(mark[:], markPrefix)
	if copy(mark[len(markPrefix)+1:], d[:]); finished {
		mark[len(markPrefix)] = 1
	}
	return mark
}

// PausedMark is the mark of a download that waits in its recipient's queue. Earlier releases take such a report for
// one of no particular download, and hold the data all the same.
func (d DownloadID) PausedMark() digest.Hash {
	mark := d.Mark(false)
	mark[len(markPrefix)] = 2
	return mark
}

// Paused reports whether p has a [DownloadID.PausedMark].
func (p Progress) Paused() bool {
	return p.Mark == DownloadID(p.Mark[len(markPrefix)+1:]).PausedMark()
}

// Download returns whose report p is, and whether it is that download's last. Earlier versions named no download.
func (p Progress) Download() (id DownloadID, finished, named bool) {
	copy(id[:], p.Mark[len(markPrefix)+1:])
	finished = p.Mark == id.Mark(true)
	return id, finished, finished || p.Mark == id.Mark(false) || p.Paused()
}
