package api

// Alarm is a node's claim that the stake assumption has failed, with the evidence that it has.
type Alarm struct {
	Reason           string   `json:"reason"`
	Certificates     [][]byte `json:"certificates,omitempty" doc:"At most two encoded certificates. They conflict with each other, with the void certificate, or with a proof in /v1/fraud-proofs."`
	VoidCertificates [][]byte `json:"void_certificates,omitempty" doc:"At most one encoded void certificate."`
}
