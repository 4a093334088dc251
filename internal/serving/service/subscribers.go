package service

import (
	"context"
	"sync"

	"github.com/sitarapay/bucketchain/protocol"
)

// Subscribers holds watches by address, so that a block costs two map lookups for each transfer, whatever the count
// of watches. The zero value is ready, and safe for concurrent use.
type Subscribers struct {
	mutex     sync.Mutex
	byAddress map[protocol.Address]*accountWatch
}

// accountWatch is shared by the subscribers of one address.
type accountWatch struct {
	changed         context.Context
	notify          context.CancelFunc
	subscriberCount int
}

// WatchAccount implements Producer.
func (s *Subscribers) WatchAccount(address protocol.Address) (changed context.Context, stop func()) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.byAddress == nil {
		s.byAddress = map[protocol.Address]*accountWatch{}
	}
	watch := s.byAddress[address]
	if watch == nil {
		watch = &accountWatch{}
		watch.changed, watch.notify = context.WithCancel(context.Background())
		s.byAddress[address] = watch
	}
	watch.subscriberCount++
	return watch.changed, func() {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		if watch.subscriberCount--; watch.subscriberCount == 0 && s.byAddress[address] == watch {
			delete(s.byAddress, address)
		}
	}
}

// NotifySubscribers ends the watches of the senders, recipients and sponsors of a final block's transfers.
func (s *Subscribers) NotifySubscribers(transfers []protocol.Transfer) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for index := 0; index < len(transfers) && len(s.byAddress) > 0; index++ {
		s.notifyAddress(transfers[index].Recipient)
		s.notifyAddress(transfers[index].Sender.Address())
		if sponsor, isSponsored := transfers[index].GetSponsor(); isSponsored {
			s.notifyAddress(sponsor.Address())
		}
	}
}

// notifyAddress requires s.mutex.
func (s *Subscribers) notifyAddress(address protocol.Address) {
	if watch := s.byAddress[address]; watch != nil {
		delete(s.byAddress, address)
		watch.notify()
	}
}

// NotifyAllSubscribers ends every watch.
func (s *Subscribers) NotifyAllSubscribers() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, watch := range s.byAddress {
		watch.notify()
	}
	s.byAddress = nil
}
