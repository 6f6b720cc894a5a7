package wire

// Attendance returns the time, in Unix milliseconds, since which every relay that
// has left a record node's view has come back. It is for members only.
var Attendance = Call[None, int64]{"/v2/roster/attendance", 64, 64}
