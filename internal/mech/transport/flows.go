package transport

// MaxFlows returns how many pieces a client may have in flight. That many
// connections for pieces, as many for calls and as many idle ones fit the limit
// on open files, beside the files of a package.
func MaxFlows() int {
	const otherFiles, least, most = 96, 8, 512
	return min(max((openFileLimit()-otherFiles)/3, least), most)
}
