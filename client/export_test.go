package client

// CountCalls returns how many calls of sender have requests to sign.
func CountCalls(sender *Sender) int {
	sender.mutex.Lock()
	defer sender.mutex.Unlock()
	return len(sender.calls)
}
