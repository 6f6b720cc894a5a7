package home

// Mounts maps each noted mount point to the file that notes it.
func (p Places) Mounts() (map[string]string, error) {
	places, err := p.all()
	notes := map[string]string{}
	for _, noted := range places {
		notes[string(noted.Mount)] = noted.note
	}
	return notes, err
}
