package gateway

import (
	"errors"

	"github.com/sitarapay/bucketchain/internal/consensus/liststore"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/protocol"
)

// This file stores the lists that the blocks after the head must resolve. An export is their only source if producers
// and hosts lose their disks.

func (g *Gateway) openLists() (*liststore.Store, error) {
	store := g.Ledger.Store
	stored, err := store.GetLists()
	return liststore.New(liststore.Options{
		Environment: g.node, Records: g.options.Records,
		OnList: func(_ wire.Peer, list *liststore.List) {
			g.node.Write(func() error { return errors.Join(store.PutList(list.CertifiedList), g.options.Database.Sync()) }, nil)
		},
		OnExpired: func(expired []*protocol.CertifiedList) {
			g.node.Write(func() error { return store.DeleteLists(expired) }, nil)
		},
	}, stored), err
}

// requestNamedLists asks two upstreams for the missing lists of each certificate that the next blocks name.
func (g *Gateway) requestNamedLists() {
	if g.backlog.IsBehind() {
		return
	}
	var certificates []*protocol.Certificate
	g.node.Write(func() (err error) {
		certificates, err = g.options.Records.ListNamedCertificates(g.Ledger.Store.GetHead().Header.Number)
		return err
	}, func() {
		for _, certificate := range certificates {
			g.lists.RequestUnknownLists(certificate.ListSet, wire.SamplePeers(g.node.Network.IsConnected, g.node.Random, g.syncer.Sources, 2)...)
		}
	})
}
