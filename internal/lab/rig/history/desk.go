package history

// A Step is a command's part in the story of a desk: a coordinator sends a master to three houses and
// corrects it, while her deputy edits both versions until she is removed.
type Step string

// The steps, in their order. Some run at the same time as the next.
const (
	Depute             Step = "name the deputy"
	SendMaster         Step = "send the master" // its Tree is that of what is sent, as is SendCorrection's
	RevokeLeaked       Step = "revoke the leaked house"
	FetchMaster        Step = "receive the master"
	EndMaster          Step = "end the master or shorten its terms"
	SendCorrection     Step = "send the correction"
	Update             Step = "update the master's folder"
	AddNewcomer        Step = "add the newcomer"
	RevokeLate         Step = "revoke the late house"
	Dismiss            Step = "remove the deputy"
	Overrule           Step = "keep the late house"
	LookAfterDismissal Step = "look after the removal"
	CancelTooLate      Step = "cancel after the removal"
	FetchLeaked        Step = "receive as the leaked house"
	FetchNewcomer      Step = "receive as the newcomer"
	FetchLate          Step = "receive as the late house"
	LookLast           Step = "look at the end"
	ReadLog            Step = "read the log"
)
