package transport

// MaxFlows returns how many pieces a client may have in flight. The limit on open files then has room for the files
// of a package and for three times that many connections: for pieces, for calls, and idle ones.
func MaxFlows() int {
	const otherFiles, least, most = 96, 8, 768
	return min(max((openFileLimit()-otherFiles)/3, least), most)
}

// MaxConns returns how many connections a server may accept, up to most. others is how many descriptors the process
// needs for files and for its own calls, which get at most half of the limit on open files.
func MaxConns(most, others int) int {
	limit := openFileLimit()
	return min(most, limit-min(others, limit/2))
}
