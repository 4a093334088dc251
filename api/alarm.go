package api

// Alarm is a node's claim that the stake assumption has failed, with the evidence that it has.
type Alarm struct {
	Reason           string          `json:"reason"`
	Certificates     [][]byte        `json:"certificates,omitempty" doc:"At most two encoded certificates. They conflict with each other, with the void certificate, or with a proof in /v1/fraud-proofs."`
	VoidCertificates [][]byte        `json:"void_certificates,omitempty" doc:"At most one encoded void certificate."`
	MissedDeadline   *MissedDeadline `json:"missed_deadline,omitempty"`
}

// MissedDeadline is the evidence that no final block resolved an inclusion list in time.
type MissedDeadline struct {
	InclusionList []byte   `json:"inclusion_list" doc:"The encoded inclusion list."`
	Certificate   []byte   `json:"certificate" doc:"The encoded certificate of the last number that may resolve the list."`
	Ancestors     [][]byte `json:"ancestors,omitempty" doc:"The encoded headers from the certificate's parent down to the list's slot plus 4."`
	ListSets      [][]byte `json:"list_sets" doc:"The distinct encoded list sets that those headers and the certificate's resolve."`
}
