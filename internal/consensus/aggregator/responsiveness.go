package aggregator

// Responsiveness remembers, across heights, which hosts are expected to vote in time: those that are
// connected and were not absent from the latest observed block. Aggregators record the absences.
type Responsiveness struct {
	isDisconnected, isAbsent []bool
}

// NewResponsiveness returns a record in which all of hostCount hosts are responsive.
func NewResponsiveness(hostCount int) *Responsiveness {
	return &Responsiveness{isDisconnected: make([]bool, hostCount), isAbsent: make([]bool, hostCount)}
}

// SetConnected records the state of the connection to host.
func (r *Responsiveness) SetConnected(host int, isConnected bool) {
	r.isDisconnected[host] = !isConnected
}

// IsResponsive reports whether host is expected to vote in time.
func (r *Responsiveness) IsResponsive(host int) bool {
	return !r.isDisconnected[host] && !r.isAbsent[host]
}
