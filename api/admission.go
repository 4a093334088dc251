package api

// Admission is the first line of a streamed answer to POST /v1/transactions. The second line is a TransactionList of
// the transactions that were not refused.
type Admission struct {
	Refusals []Refusal `json:"refusals"`
}

// Refusal is the reason for which some transactions of a request were refused.
type Refusal struct {
	Error   Error `json:"error"`
	Indexes []int `json:"indexes"`
}
