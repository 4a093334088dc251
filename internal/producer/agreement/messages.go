package agreement

import (
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/internal/producer/ordering"
	"github.com/sitarapay/bucketchain/protocol"
)

// BuildOrderingMessage returns the bytes that the signer of message signs with its node key.
func BuildOrderingMessage(chain *protocol.Chain, instanceID protocol.InstanceID, message *wire.OrderingMessage) []byte {
	if ordering.Step(message.Step) == ordering.Propose {
		return chain.BuildProposalMessage(instanceID, uint32(message.Round), message.ValidRound, message.HeaderHash)
	}
	return chain.BuildOrderingVoteMessage(instanceID, uint32(message.Round), message.Step, message.HeaderHash)
}

func encodeOrderingMessages(messages ...ordering.Message) []wire.OrderingMessage {
	encoded := make([]wire.OrderingMessage, len(messages))
	for index, message := range messages {
		encoded[index] = wire.OrderingMessage{
			Step: uint8(message.Step), Round: message.Round, Signer: uint32(message.Signer), HeaderHash: message.Value, ValidRound: message.ValidRound,
		}
		copy(encoded[index].Signature[:], message.Signature)
	}
	return encoded
}

func decodeOrderingMessages(encoded []wire.OrderingMessage) []ordering.Message {
	messages := make([]ordering.Message, len(encoded))
	for index, message := range encoded {
		messages[index] = ordering.Message{
			Step: ordering.Step(message.Step), Round: message.Round, Signer: int(message.Signer), Value: message.HeaderHash,
			ValidRound: message.ValidRound, Signature: message.Signature[:],
		}
	}
	return messages
}

func isAuthentic(chain *protocol.Chain, epoch *protocol.Epoch, instanceID protocol.InstanceID, message *wire.OrderingMessage) bool {
	return int(message.Signer) < len(epoch.Producers) && epoch.Producers[message.Signer].NodeKey.Verify(BuildOrderingMessage(chain, instanceID, message), message.Signature)
}
