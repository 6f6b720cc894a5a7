package transport

// Branch returns a link that counts its own bytes, and keeps to l's limits together with l's other branches.
func (l *Link) Branch() *Link { return &Link{up: l.up, down: l.down} }
