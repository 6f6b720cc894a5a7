package chaos

import "math/rand/v2"

func (l *lab) castLiars(*rand.Rand) {}
