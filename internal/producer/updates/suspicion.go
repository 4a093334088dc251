package updates

import "github.com/sitarapay/bucketchain/protocol"

// selectSuspected returns Update.Suspected: the active bonds whose hosts are absent. A suspicion of a live host only
// costs it a heartbeat. The search starts at a random index, so that the limit spares no bond for good.
func (p *Proposer) selectSuspected(table *protocol.BondTable) protocol.Bitmap {
	bondCount := len(table.Bonds)
	suspected, suspectedCount, startIndex := protocol.NewBitmap(bondCount), 0, p.Random.IntN(bondCount)
	for offset := 0; offset < bondCount && suspectedCount < protocol.MaxSuspectedCount; offset++ {
		index := (startIndex + offset) % bondCount
		bond := &table.Bonds[index]
		if host, exists := p.Directory.FindPeer(bond.NodeKey); exists && bond.CanBeSuspected() && p.IsAbsent(host) {
			suspected.Set(uint32(index))
			suspectedCount++
		}
	}
	return suspected
}
