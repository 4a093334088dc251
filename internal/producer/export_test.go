package producer

// TakeSubmittedCount returns and resets the count from which the submission rate is sampled.
func (p *Producer) TakeSubmittedCount() int64 { return p.admission.submittedCount.Swap(0) }
