package source

// MountingOf returns the part of the fingerprint that stands for the mounts.
func MountingOf(s *Source) [32]byte { return s.mounting }
