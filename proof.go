package baton

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"time"

	"baton/internal/core/fault"
	"baton/internal/core/identity"
	"baton/internal/core/listing"
	"baton/internal/core/network"
	"baton/internal/core/opening"
	"baton/internal/core/printable"
	"baton/internal/core/record"
	"baton/internal/files/tree"
	"baton/internal/home/memo"
	"baton/internal/role/account"
	"baton/internal/role/recipient"
	"baton/internal/role/report"
	"baton/internal/system/disk"
	"baton/internal/system/progress"
)

// A Proof is a delivery's record, signed by a quorum of record nodes. A Proof value has always been verified. Its
// status says who had signed when the proof was made, under the names that the network gave them.
type Proof struct {
	Status  Status
	Signers Signers

	data   []byte
	record *record.Record
	opened *opening.Opening // nil without files
	net    *network.Network
	series []*record.Record // the versions of its package, for a report; they are no part of the proof
}

// Signers are the record nodes behind a proof.
type Signers struct {
	Network       ID
	Nodes, Quorum int    // at least Quorum of the Nodes signed
	Epoch         uint64 // the epoch of those nodes
	Present       uint64 // the network's latest known epoch; if it is after Epoch, the signers are retired
}

// Prove returns a delivery's proof, even after the data is deleted. A recipient's proof shows no other recipient.
// withFiles adds what an outsider needs for [Proof.CheckFiles], which reveals the files' names and sizes to anyone
// who has the proof. withFiles works only in the home that sent or received the package.
func (c *Client) Prove(ctx context.Context, delivery string, withFiles bool) (*Proof, error) {
	return on(ctx, c, delivery, func(user *account.Account, id deliveryID) (*Proof, error) {
		if withFiles {
			return c.proveWithFiles(ctx, user, id, "")
		}
		proven, err := user.Prove(ctx, id)
		if err != nil {
			return nil, err
		}
		return newProof(proven.Proof(), proven, nil, c.home.Network).withSeries(ctx, user)
	})
}

// ProveFiles is like [Client.Prove] with files, but first checks the file or folder at path against the delivery.
// A home that sent or received the delivery with commit da7122e or earlier needs this check once.
func (c *Client) ProveFiles(ctx context.Context, delivery, path string) (*Proof, error) {
	return on(ctx, c, delivery, func(user *account.Account, id deliveryID) (*Proof, error) {
		return tree.Abandonable(ctx, user.Progress, path, func() (*Proof, error) {
			if err := resolve(&path); err != nil {
				return nil, err
			}
			return c.proveWithFiles(ctx, user, id, path)
		})
	})
}

func (c *Client) proveWithFiles(ctx context.Context, user *account.Account, id deliveryID, path string) (*Proof, error) {
	proven, err := user.Prove(ctx, id)
	if err != nil {
		return nil, err
	}
	data, err := user.WithFiles(ctx, proven, path)
	if err != nil {
		return nil, err
	}
	_, opened, err := opening.VerifyProof(data, c.home.Network)
	if err != nil {
		return nil, err
	}
	return newProof(data, proven, opened, c.home.Network).withSeries(ctx, user)
}

func (p *Proof) withSeries(ctx context.Context, user *account.Account) (_ *Proof, err error) {
	p.series, err = user.Series(ctx, p.record)
	return p, err
}

func newProof(data []byte, proven *record.Record, opened *opening.Opening, net *network.Network) *Proof {
	by := proven.Signers
	return &Proof{statusOf(account.Viewer{}.Status(proven)), Signers{ID(net.ID), len(by.Records), by.Quorum(), uint64(by.Epoch), uint64(net.Epoch)}, data, proven, opened, net, nil}
}

// Verify reads the proof in a file, and fails with [ErrIntegrity] unless it is genuine. networkFile is
// the network's public file, which should come from its operator rather than with the proof.
func Verify(proofFile, networkFile string) (*Proof, error) {
	data, err := readEvidence(networkFile)
	if err != nil {
		return nil, public(err)
	}
	net, err := network.Parse(data)
	if err != nil {
		return nil, public(fmt.Errorf("%s: %w", printable.Text(networkFile), err))
	}
	proof, err := readProof(proofFile, net)
	return proof, public(err)
}

func readProof(path string, net *network.Network) (*Proof, error) {
	data, err := readEvidence(path)
	if err != nil {
		return nil, err
	}
	if report.IsPage(data) {
		return nil, fault.WithHint(fault.Usage.Errorf("%s is a report, and not a proof", printable.Text(path)), "open it in a browser, save the proof that it offers, and verify that file")
	}
	proven, opened, err := opening.VerifyProof(data, net)
	if err != nil {
		return nil, fault.Integrity.Errorf("%s is no valid proof: %w", printable.Text(path), err)
	}
	return newProof(data, proven, opened, net), nil
}

func readEvidence(path string) ([]byte, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, fault.Local.Wrap(err)
	}
	defer file.Close()
	buffered := bufio.NewReader(file)
	start, _ := buffered.Peek(buffered.Size()) // the read below reports any failure
	limit := opening.MaxBytes(start)
	data, err := io.ReadAll(io.LimitReader(buffered, int64(limit)+1))
	if len(data) > limit {
		return nil, fault.Integrity.Errorf("%s is too large to be a proof or a network's file", printable.Text(path))
	}
	return data, fault.Local.Wrap(err)
}

// Bytes returns the proof as [Proof.Save] writes it.
func (p *Proof) Bytes() []byte { return p.data }

// Save writes the proof to a file. Without overwrite it replaces only another proof,
// which the record nodes can always give again.
func (p *Proof) Save(path string, overwrite bool) error {
	if err := resolve(&path); err != nil {
		return public(err)
	}
	var unverified error
	err := disk.CheckPlace(path, "proof", overwrite, func() bool {
		_, unverified = readProof(path, p.net)
		return unverified == nil
	})
	if errors.Is(unverified, record.ErrOtherNetwork) {
		err = fault.WithHint(fault.Local.Errorf("%s is in the way, and is a proof from another network", printable.Text(path)), fault.Hint(err))
	}
	if err == nil {
		err = fault.Local.Wrap(disk.WriteFile(path, p.data, 0o644))
	}
	return public(err)
}

// CheckFiles reports whether the file or folder at path, whatever it is called now, has exactly
// the names and bytes that were sent, and returns their listing. A difference is [ErrIntegrity].
func (p *Proof) CheckFiles(ctx context.Context, path string) (*Listing, error) {
	tracker := progress.From(ctx)
	list, err := tree.Abandonable(ctx, tracker, path, func() (*listing.Listing, error) {
		if err := resolve(&path); err != nil {
			return nil, err
		}
		return recipient.VerifyFiles(ctx, p.record, p.opened, path, tracker)
	})
	return listingOf(list), public(err)
}

// A Report is a printable page that carries a proof, and a table for a spreadsheet.
type Report struct {
	Status Status // with the names that the report's maker has for people
	made   report.Report
}

// Report returns the report of p. If maker is not nil and is on the proof's network, the report uses maker's title
// for the delivery and maker's names for people. It also lists the files if maker has sent or received them.
func (p *Proof) Report(maker *Client) (_ Report, err error) {
	var viewer account.Viewer
	var title string
	var files report.Files
	if maker != nil && maker.home.Network.ID == p.net.ID {
		viewer.ID, title = identity.ID(maker.Identity().ID), maker.Label(DeliveryID(p.record.ID)).Heading()
		files.Listing = memo.Files(maker.home, p.record.ID)
		viewer.Contacts, err = maker.home.Contacts()
	}
	made := report.New(p.record, p.net, viewer, title, files, time.Now())
	made.Status = viewer.Among(made.Status, p.series)
	return Report{statusOf(made.Status), made}, public(err)
}

// HTML returns a page that loads nothing and runs no script.
func (r Report) HTML() ([]byte, error) {
	page, err := r.made.HTML()
	return page, public(err)
}

// CSV returns a row for each recipient. No cell can act as a formula.
func (r Report) CSV() ([]byte, error) {
	table, err := r.made.CSV()
	return table, public(err)
}

// Save writes the page to path, or to delivery-ID.html if that is empty, and the table beside it.
// It returns both paths. Without overwrite it replaces only an earlier report.
func (r Report) Save(path string, overwrite bool) (page, table string, err error) {
	page = cmp.Or(path, r.made.Stem()+".html")
	if err = resolve(&page); err == nil {
		table, err = r.made.Save(page, overwrite)
	}
	return page, table, public(err)
}
