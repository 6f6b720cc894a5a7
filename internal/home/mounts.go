package home

// Mounts returns the file that notes each mount point.
func (p Places) Mounts() map[string]string {
	notes := map[string]string{}
	for _, noted := range p.all() {
		notes[string(noted.Mount)] = noted.note
	}
	return notes
}
