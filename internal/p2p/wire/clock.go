package wire

// The codes 97 and 98 belong to this file.
func init() {
	register[ClockQuery](97, Urgent, smallMessageSize)
	register[ClockAnswer](98, Urgent, smallMessageSize)
}

// ClockQuery asks a host for its clock, for a producer whose own clock is far ahead of the final timestamps,
// or that has no vote from the host.
type ClockQuery struct{}

// ClockAnswer answers a ClockQuery. It needs no nonce, because a delay only makes the host's clock appear earlier.
type ClockAnswer struct {
	UnixMS int64
}
