package client

import (
	"cmp"
	"math"
	"slices"

	"github.com/sitarapay/bucketchain/protocol"
)

// Nothing tells a restart from a copy of the store, and a copy cannot see what the original signs. So a reservation
// binds each of its keys to one nonce, in the write that stores it, and every holder of that record signs a bound key
// only at that nonce. Two holders then compete for one nonce, and a restarted batch does not wait.

// minFillerLimit gap fillers may always be spent on the nonces of bound keys that no call requests.
const minFillerLimit = 8

// binding is a final reservation that this store signed, with the nonce of each of its keys.
type binding struct {
	reservation
	reference protocol.Reference
	nonces    map[protocol.Reference]uint64
}

// addBinding takes the final reservation that is stored under reference. The caller holds the mutex, as for all methods here.
func (r *reservationSet) addBinding(reference protocol.Reference, payment *Payment) {
	s := r.sender
	added := &binding{*parseReservation(payment.ChainID, &payment.Transfer), reference, map[protocol.Reference]uint64{}}
	nonce := payment.Transfer.Nonce
	for bound := range slices.Chunk([]byte(payment.boundReferences), len(reference)) {
		nonce++
		added.nonces[protocol.Reference(bound)] = nonce
	}
	r.bindings = slices.DeleteFunc(append(r.bindings, added), func(own *binding) bool { return !r.isActive(own.reservation) })
	s.nonces.OwnReservations = nil // queued changes share the old list
	for _, own := range r.bindings {
		s.nonces.OwnReservations = append(s.nonces.OwnReservations, own.reference)
	}
}

// loadBindings restores the bindings that the stored nonces name.
func (r *reservationSet) loadBindings() error {
	for _, reference := range r.sender.nonces.OwnReservations {
		payment, err := r.sender.journal.loadPayment(reference)
		if err != nil {
			return err
		}
		r.addBinding(reference, payment)
	}
	return nil
}

// findBinding returns nil unless a transfer for request can still execute under an own reservation, with nonce.
func (r *reservationSet) findBinding(request *PaymentRequest) (_ *binding, nonce uint64) {
	for _, own := range r.bindings {
		if r.isActive(own.reservation) {
			if nonce, isBound := own.nonces[r.sender.payments.deriveReference(request.IdempotencyKey)]; isBound && nonce >= r.sender.nonces.Next {
				return own, nonce
			}
		}
	}
	return nil, 0
}

func (r *reservationSet) isBound(request *PaymentRequest) bool {
	own, _ := r.findBinding(request)
	return own != nil
}

// isUsable reports whether own lasts long enough for its keys to be signed behind open payments.
func (r *reservationSet) isUsable(own *binding) bool {
	return own != nil && r.isActive(own.reservation) && r.sender.computeExpiry(max(r.getReservationBlocks()/6, minExpiryBlocks)) <= own.LastNumber
}

// findFirstBinding is findBinding for the first unsigned request of call.
func (r *reservationSet) findFirstBinding(call *signingCall) (_ *binding, nonce uint64) {
	for index := range call.requests {
		if request := &call.requests[index]; r.sender.payments.isUnsigned(request) {
			return r.findBinding(request)
		}
	}
	return nil, 0
}

// sortBoundRequests puts the bound requests of a batch in the order of their nonces, before the unbound ones,
// because a repeated batch may list them in any order.
func (r *reservationSet) sortBoundRequests(call *signingCall) {
	if len(call.requests) < 2 || !slices.ContainsFunc(r.bindings, func(own *binding) bool { return r.isActive(own.reservation) }) {
		return
	}
	if own, nonce := r.findFirstBinding(call); own != nil && nonce == r.sender.findFreeNonce() {
		return
	}
	ranks, order, hasBound := make([]uint64, len(call.requests)), make([]int, len(call.requests)), false
	for index := range call.requests {
		order[index] = index
		if request := &call.requests[index]; r.sender.payments.isUnsigned(request) {
			ranks[index] = math.MaxUint64
			if own, nonce := r.findBinding(request); own != nil {
				ranks[index], hasBound = nonce, true
			}
		}
	}
	if !hasBound {
		return
	}
	slices.SortStableFunc(order, func(a, b int) int { return cmp.Compare(ranks[a], ranks[b]) })
	sorted := make([]PaymentRequest, len(order)) // the old slice is the caller's
	for index, source := range order {
		sorted[index] = call.requests[source]
	}
	call.requests = sorted
}

// addBoundCall puts call under the nonce of its first unsigned request, if that has a usable binding.
func (r *reservationSet) addBoundCall(callsByNonce map[uint64]*signingCall, call *signingCall) {
	r.sortBoundRequests(call)
	if own, nonce := r.findFirstBinding(call); r.isUsable(own) && r.sender.byNonce[nonce] == nil && (callsByNonce[nonce] == nil || call.isWaiting) {
		callsByNonce[nonce] = call
	}
}

// signBoundPayments signs for all waiting calls, in the order of their nonces. It reports whether the next nonce
// belongs to a call that cannot take it at this moment.
func (r *reservationSet) signBoundPayments() (isNonceClaimed bool) {
	s := r.sender
	if !slices.ContainsFunc(r.bindings, r.isUsable) || r.checkForeignReservations() != nil {
		return false
	}
	callsByNonce := map[uint64]*signingCall{}
	for call := range s.scheduler.calls {
		r.addBoundCall(callsByNonce, call)
	}
	fillerLimit, defaultFee := uint64(max(minFillerLimit, len(callsByNonce))), s.budget.computeDefaultFee(0)
	if spare, _ := s.budget.computeSpareBalance(); s.budget.getInternalCost() > 0 {
		fillerLimit = min(fillerLimit, spare/s.budget.getInternalCost())
	}
	for {
		gapSize, nonce := uint64(0), s.findFreeNonce()
		for ; callsByNonce[nonce] == nil; nonce++ {
			if gapSize++; gapSize > fillerLimit {
				return false
			}
		}
		call := callsByNonce[nonce]
		if !call.isWaiting || s.scheduler.checkUnpaid(call) != nil {
			return true
		}
		delete(callsByNonce, nonce)
		if fillerLimit -= gapSize; gapSize > 0 {
			defaultFee = s.client.getMinFee() // the surcharge came from the same spare balance
		}
		if err := r.signBoundRequests(call, defaultFee); err != nil {
			call.isWaiting, call.err = false, err
		} else {
			r.addBoundCall(callsByNonce, call)
		}
		s.scheduler.broadcastIdleSignal()
	}
}

// signBoundRequests signs the first unsigned requests of call whose nonces are consecutive, and fills the gap below them.
func (r *reservationSet) signBoundRequests(call *signingCall, defaultFee uint64) error {
	s := r.sender
	trackers, unsigned, err := s.findPayments(call.getChunk())
	if err != nil {
		return err
	}
	var own *binding
	var firstNonce uint64
	if len(unsigned) > 0 {
		own, firstNonce = r.findBinding(unsigned[0])
	}
	if own == nil { // the chunk is signed, or the reservation has just ended
		s.signChunk(call, trackers, 0, defaultFee, noExpiryLimit)
		return nil
	}
	count := 0
	for ; count < len(unsigned) && s.byNonce[firstNonce+uint64(count)] == nil; count++ {
		if next, nonce := r.findBinding(unsigned[count]); next != own || nonce != firstNonce+uint64(count) {
			break
		}
	}
	if err := s.checkSignable(call, unsigned[:count]); err != nil {
		return err
	}
	for count > 0 && s.findFreeNonce() < firstNonce {
		s.signGapFiller(own.LastNumber)
	}
	s.signChunk(call, trackers, count, defaultFee, own.LastNumber)
	return nil
}
