package transport

// MaxFlows returns how many pieces a client may have in flight. That many
// connections for pieces, as many for calls and as many idle ones fit the limit
// on open files, beside the files of a package.
func MaxFlows() int {
	const otherFiles, least, most = 96, 8, 768
	return min(max((openFileLimit()-otherFiles)/3, least), most)
}

// MaxConns returns how many connections a server may accept, if its process needs
// others for files and its own calls. Those get at most half the limit on open files.
func MaxConns(most, others int) int {
	limit := openFileLimit()
	return min(most, limit-min(others, limit/2))
}
