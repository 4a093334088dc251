package api

// Admission is the first line of a streamed answer to POST /v1/transactions. Each later line is a TransactionList of
// the transactions that no earlier line has refused or given a receipt.
type Admission struct {
	Refusals []Refusal `json:"refusals"`
}

// Refusal is the reason for which some transactions of a request were refused.
type Refusal struct {
	Error   Error `json:"error"`
	Indexes []int `json:"indexes"`
}
