package client

// formatAmount returns a count of the smallest unit as wallets show it.
func (c *Client) formatAmount(amount uint64) string { return c.chain.GetUnit().FormatAmount(amount) }
