package protocol

const maxNameSize = 64

// Producer is a producer's public identity.
type Producer struct {
	Name string `json:"name"`
	// NodeKey authenticates connections, proposals and ordering votes.
	NodeKey      PublicKey `json:"node_key"`
	SealShareKey BLSKey    `json:"seal_share_key"`
}

func (p *Producer) transcode(c *codec) {
	c.codeString(&p.Name, maxNameSize)
	c.codeFixed(p.NodeKey[:])
	c.codeFixed(p.SealShareKey[:])
}

// Host is a host's public identity. Hosts own consecutive ranges of pool indexes, in genesis order.
type Host struct {
	Name         string    `json:"name"`
	NodeKey      PublicKey `json:"node_key"`
	CheckerCount uint32    `json:"checker_count"`
}

func (h *Host) transcode(c *codec) {
	c.codeString(&h.Name, maxNameSize)
	c.codeFixed(h.NodeKey[:])
	c.codeUint32(&h.CheckerCount)
}

// HashHosts returns Spec.HostsHash.
func HashHosts(hosts []Host) Hash {
	var c codec
	codeList(&c, &hosts, MaxCheckerCount, 1, (*Host).transcode)
	return hashTagged(tagHosts, c.data)
}

// HashRegistry returns Spec.RegistryHash for concatenated uncompressed checker keys.
func HashRegistry(checkerKeys []byte) Hash { return hashTagged(tagRegistry, checkerKeys) }

// Predecessor names the final block of an earlier chain whose state a successor genesis starts from.
type Predecessor struct {
	ChainID    Hash   `json:"chain_id"`
	Number     uint64 `json:"number"`
	HeaderHash Hash   `json:"header_hash"`
}

// Spec commits to a whole genesis. Its hash is the genesis hash and the chain ID.
type Spec struct {
	Name string `json:"name"`
	// IsTestNetwork marks a network whose committees may be too small, and whose keys may be derived.
	IsTestNetwork bool `json:"test_network"`
	Parameters    `json:"parameters"`
	TimestampMS   uint64     `json:"timestamp_ms"`
	StateRoot     Hash       `json:"state_root"`
	AccountCount  uint64     `json:"account_count"`
	TotalSupply   uint64     `json:"total_supply,string"`
	RegistryHash  Hash       `json:"registry_hash"`
	HostsHash     Hash       `json:"hosts_hash"`
	SealKey       BLSKey     `json:"seal_key"`
	Producers     []Producer `json:"producers"`
	// Predecessor is zero unless this is a successor genesis.
	Predecessor Predecessor `json:"predecessor,omitzero"`
	// Epochs is nil in a spec of version 1 or 2.
	Epochs *EpochSettings `json:"epochs,omitempty"`
	// InheritedBondsHash is the hash of Genesis.InheritedBonds, or zero without them.
	InheritedBondsHash Hash `json:"inherited_bonds_hash,omitzero"`
}

// GetVersion returns the version of the rules of number 1.
func (s *Spec) GetVersion() uint8 {
	if s.Epochs != nil {
		return Version3
	}
	return s.Parameters.GetVersion()
}

func (s *Spec) transcode(c *codec) {
	version := s.GetVersion()
	c.codeUint8(&version)
	if version < 1 || version > Version3 {
		c.fail("spec version is %d, expected 1 to %d", version, Version3)
	}
	c.codeString(&s.Name, maxNameSize)
	c.codeBool(&s.IsTestNetwork)
	s.Parameters.transcode(c)
	if version > 1 {
		c.codeUint32(&s.PipelineDepth)
	}
	if min(version, 2) != s.Parameters.GetVersion() {
		c.fail("pipeline_depth is %d in a spec of version %d", s.PipelineDepth, version)
	}
	c.codeUint64(&s.TimestampMS)
	s.StateRoot.transcode(c)
	c.codeUint64(&s.AccountCount)
	c.codeUint64(&s.TotalSupply)
	s.RegistryHash.transcode(c)
	s.HostsHash.transcode(c)
	c.codeFixed(s.SealKey[:])
	codeList(c, &s.Producers, MaxProducerCount, 4+32+96, (*Producer).transcode)
	s.Predecessor.ChainID.transcode(c)
	c.codeUint64(&s.Predecessor.Number)
	s.Predecessor.HeaderHash.transcode(c)
	if version == Version3 {
		s.transcodeFirstEpoch(c)
	}
}

// transcodeFirstEpoch transcodes configuration 0, and the hash of a successor's inherited bonds.
func (s *Spec) transcodeFirstEpoch(c *codec) {
	configuration := &Configuration{}
	if !c.isDecoding {
		configuration = s.NewFirstConfiguration(s.Epochs)
	}
	configuration.transcode(c)
	if s.Predecessor != (Predecessor{}) {
		s.InheritedBondsHash.transcode(c)
	}
	if c.isDecoding {
		if s.Epochs = configuration.GetEpochSettings(); s.NewFirstConfiguration(s.Epochs).Hash() != configuration.Hash() {
			c.fail("configuration 0 does not repeat the spec's keys and parameters")
		}
	}
}

// Hash returns the genesis hash, which is the chain ID.
func (s *Spec) Hash() Hash { return hashEncoded(tagSpec, s) }

// Validate checks the parameters, the producer count and the name sizes.
func (s *Spec) Validate() error {
	if len(s.Producers) == 0 || len(s.Producers) > MaxProducerCount {
		return newInvalidError("producer count is %d, expected 1 to %d", len(s.Producers), MaxProducerCount)
	}
	for _, producer := range s.Producers {
		if err := checkName(producer.Name); err != nil {
			return err
		}
	}
	if err := checkName(s.Name); err != nil {
		return err
	}
	if s.InheritedBondsHash != (Hash{}) && (s.Epochs == nil || s.Predecessor == Predecessor{}) {
		return newInvalidError("only a successor of version 3 has inherited_bonds_hash")
	}
	if s.Epochs == nil {
		return s.Parameters.Validate()
	}
	if s.PipelineDepth == 0 {
		return newInvalidError("pipeline_depth is 0, expected 1 to %d in version 3", MaxPipelineDepth)
	}
	return s.CheckEpochSettings(s.Epochs)
}

func checkName(name string) error {
	if name == "" || len(name) > maxNameSize {
		return newInvalidError("name %q has %d bytes, expected 1 to %d", name, len(name), maxNameSize)
	}
	return nil
}
