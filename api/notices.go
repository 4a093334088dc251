package api

// NoticesRequest is the body of POST /v1/notices.
type NoticesRequest struct {
	// Notices holds 1 to protocol.MaxNoticeListCount encoded notices.
	Notices [][]byte `json:"notices"`
}

// NoticesAnswer answers POST /v1/notices. It proves nothing: only a later bond table shows the changes.
type NoticesAnswer struct {
	AcceptedCount int `json:"accepted_count"`
}
