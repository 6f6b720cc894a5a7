package transport

// openFileLimit gives a browser 48 flows. It has one thread for all their handshakes, and more would only slow it.
func openFileLimit() int { return 240 }
