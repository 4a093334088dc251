package byzantine

import (
	"slices"
	"sync"
	"time"

	"github.com/sitarapay/bucketchain/api"
	"github.com/sitarapay/bucketchain/internal/producer/mempool"
	"github.com/sitarapay/bucketchain/internal/serving/service"
	"github.com/sitarapay/bucketchain/protocol"
)

// The behaviors of a censor.
const (
	Censor      = "censor"
	RefuseReads = "refuse-reads"
	Rush        = "rush"
	IgnoreLists = "ignore-lists"
)

// A censor targets CensoredKeyCount derived accounts, from the index FirstCensoredAccount on.
const (
	FirstCensoredAccount = 1 << 40
	CensoredKeyCount     = 64
)

// refusalCodes holds a censor's answers, by key index. All are lies. The empty code claims that the transfer is pending.
var refusalCodes = []api.ErrorCode{"", api.CodeOverloaded, api.CodeNonceUsed, api.CodeExpired, api.CodeUnknownSender}

// DeriveCensoredKey returns a targeted key. No genesis funds it.
func DeriveCensoredKey(index int) protocol.PrivateKey {
	return protocol.DeriveTestAccountKey(FirstCensoredAccount + uint64(index))
}

var getCensoredIndexes = sync.OnceValue(func() map[protocol.Address]int {
	indexes := map[protocol.Address]int{}
	for index := range CensoredKeyCount {
		indexes[DeriveCensoredKey(index).PublicKey().Address()] = index
	}
	return indexes
})

func isCensored(address protocol.Address) bool {
	_, exists := getCensoredIndexes()[address]
	return exists
}

// serviceHooks override a producer's service. They run outside the loop.
type serviceHooks struct {
	refusesTransfers, refusesReads bool
}

func init() {
	register(Censor, api.RoleProducer, "refuses or ignores the unlisted transfers of the censored keys", func(*instance) hooks {
		dropCensored := func(_ uint64, _ *protocol.Header, listed, pending []*mempool.Entry) ([]*mempool.Entry, []*mempool.Entry) {
			return listed, slices.DeleteFunc(slices.Clone(pending), func(entry *mempool.Entry) bool { return isCensored(entry.Sender) })
		}
		return hooks{serviceHooks: serviceHooks{refusesTransfers: true}, PolicyHooks: PolicyHooks{EditSelection: dropCensored}}
	})
	register(RefuseReads, api.RoleProducer, "serves no account or receipt of the censored keys", func(*instance) hooks {
		return hooks{serviceHooks: serviceHooks{refusesReads: true}}
	})
	register(Rush, api.RoleProducer, "starts each block as soon as its parent is final", func(b *instance) hooks {
		return hooks{PolicyHooks: PolicyHooks{OnRush: b.countAct}}
	})
	register(IgnoreLists, api.RoleProducer, "asks for votes without any list, until that has halted one block for the duration", newIgnoreListsHooks)
}

func newIgnoreListsHooks(b *instance) hooks {
	var mutex sync.Mutex
	var haltedNumber uint64
	var endTime time.Time
	return hooks{PolicyHooks: PolicyHooks{IsListIgnored: func(*protocol.ListProposal) bool {
		mutex.Lock()
		defer mutex.Unlock()
		// A block can be final without a list that is not due at enough hosts. The halt then starts with a later one.
		now, number := b.Loop.Now(), b.Records.GetLatestCertificate().Header.Number+1
		if endTime.IsZero() || number > haltedNumber && now.Before(endTime) {
			haltedNumber, endTime = number, now.Add(b.Duration)
			b.recordEvent(number, "")
		}
		return now.Before(endTime)
	}}}
}

// WrapProducerService returns what the HTTP server must call in place of the producer.
func (i *Injector) WrapProducerService(honest service.Producer) service.Producer {
	return &censoringService{honest, i}
}

type censoringService struct {
	service.Producer
	injector *Injector
}

func (s *censoringService) SubmitTransfers(transfers []protocol.Transfer) ([]protocol.Hash, []error) {
	ids, errs := s.Producer.SubmitTransfers(transfers)
	for _, active := range s.injector.listActiveInstances() {
		for index := 0; active.hooks.refusesTransfers && index < len(transfers); index++ {
			if keyIndex, exists := getCensoredIndexes()[transfers[index].Sender.Address()]; exists {
				active.countAct()
				if code := refusalCodes[keyIndex%len(refusalCodes)]; code != "" {
					errs[index] = api.NewError(code, "the transfer is refused")
				}
			}
		}
	}
	return ids, errs
}

// checkRead returns an error if the node refuses reads that concern address.
func (s *censoringService) checkRead(address protocol.Address) error {
	if isCensored(address) {
		for _, active := range s.injector.listActiveInstances() {
			if active.hooks.refusesReads {
				active.countAct()
				return api.NewError(api.CodeNotFound, "nothing is known of account %s", address)
			}
		}
	}
	return nil
}

func (s *censoringService) GetAccount(address protocol.Address) (service.Account, error) {
	if err := s.checkRead(address); err != nil {
		return service.Account{}, err
	}
	return s.Producer.GetAccount(address)
}

func (s *censoringService) GetTransaction(id protocol.Hash) (service.Transaction, error) {
	transaction, err := s.Producer.GetTransaction(id)
	if err == nil && transaction.Proof != nil {
		if err := s.checkRead(transaction.Proof.Transfer.Sender.Address()); err != nil {
			return service.Transaction{}, err
		}
	}
	return transaction, err
}

func (s *censoringService) WatchTransactions(ids []protocol.Hash, acceptsSkipped bool) service.Watch {
	return censoringWatch{s.Producer.WatchTransactions(ids, acceptsSkipped), s}
}

// censoringWatch drops the results that censoringService.GetTransaction refuses.
type censoringWatch struct {
	service.Watch
	censor *censoringService
}

func (w censoringWatch) Stop() []service.Transaction {
	transactions := w.Watch.Stop()
	for index, transaction := range transactions {
		if transaction.Proof != nil && w.censor.checkRead(transaction.Proof.Transfer.Sender.Address()) != nil {
			transactions[index] = service.Transaction{}
		}
	}
	return transactions
}

func (s *censoringService) ListAccountTransactions(query service.HistoryQuery) (service.History, error) {
	if err := s.checkRead(query.Address); err != nil {
		return service.History{}, err
	}
	return s.Producer.ListAccountTransactions(query)
}
