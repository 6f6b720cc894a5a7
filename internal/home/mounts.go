package home

// Mounts returns the file that notes each mount point.
func (p Places) Mounts() (map[string]string, error) {
	places, err := p.all()
	notes := map[string]string{}
	for _, noted := range places {
		notes[string(noted.Mount)] = noted.note
	}
	return notes, err
}
