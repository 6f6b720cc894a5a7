package baton

import (
	"bufio"
	"cmp"
	"context"
	"fmt"
	"io"
	"os"
	"time"

	"baton/internal/core/fault"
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

// A Proof is a record that a quorum of record nodes has signed. It is genuine: its
// status says who had signed when it was made, under the names that the network gave them.
type Proof struct {
	Status  Status
	Signers Signers
	// Files has the names and sizes in a proof with files, and is nil in any other. They
	// are the word of the party who saved it, until [Proof.CheckFiles] bears them out.
	Files *Listing

	data   []byte
	record *record.Record
	opened *opening.Opening // nil without files
	net    *network.Network
	// versions are the records of the other versions, for a report. They are no part of the proof.
	versions []*record.Record
}

// Signers are the record nodes behind a proof.
type Signers struct {
	Network       ID
	Nodes, Quorum int    // at least Quorum of the Nodes signed
	Epoch         uint64 // of those nodes
	Present       uint64 // the network's epoch as far as is known; if it is later, they are retired
}

// Prove returns a delivery's proof, also after the data is gone. A recipient's shows only itself.
// withFiles adds what an outsider needs for [Proof.CheckFiles], and shows the files' names
// and sizes to anyone. That needs the home that sent or received the package.
func (c *Client) Prove(ctx context.Context, delivery string, withFiles bool) (*Proof, error) {
	return c.ProveFor(ctx, delivery, "", withFiles)
}

// ProveFor is a sender's [Client.Prove] that names only one house: a contact, an id, or
// the name of a link or a team. An empty house is all that the user may see.
func (c *Client) ProveFor(ctx context.Context, delivery, house string, withFiles bool) (*Proof, error) {
	return on(ctx, c, delivery, func(user *account.Account, id DeliveryID) (_ *Proof, err error) {
		var proven *record.Record
		if house == "" {
			proven, err = user.Prove(ctx, id)
		} else {
			proven, err = user.ProveFor(ctx, id, house)
		}
		if err != nil {
			return nil, err
		}
		proof, err := c.proofOf(ctx, user, proven, withFiles)
		if err == nil && proof.Status.Versions != nil {
			proof.versions, err = user.VersionsOf(ctx, proven)
		}
		return proof, err
	})
}

func (c *Client) proofOf(ctx context.Context, user *account.Account, proven *record.Record, withFiles bool) (*Proof, error) {
	if !withFiles {
		return newProof(proven.Proof(), proven, nil, c.home.Network)
	}
	data, err := user.WithFiles(ctx, proven)
	if err != nil {
		return nil, err
	}
	_, opened, err := opening.VerifyProof(data, c.home.Network)
	if err != nil {
		return nil, err
	}
	return newProof(data, proven, opened, c.home.Network)
}

func newProof(data []byte, proven *record.Record, opened *opening.Opening, net *network.Network) (_ *Proof, err error) {
	by := proven.Signers
	p := &Proof{statusOf(account.Viewer{}.Status(proven)), Signers{net.ID, len(by.Records), by.Quorum(), uint64(by.Epoch), uint64(net.Epoch)}, nil, data, proven, opened, net, nil}
	if opened == nil {
		return p, nil
	}
	files, err := listing.Decode(opened.Outline)
	if p.Files = listingOf(files); err != nil || p.Files.ContentBytes() != p.Status.Bytes {
		return nil, fault.Integrity.Errorf("the proof's list of files is not the delivery's")
	}
	return p, nil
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
	proven, opened, err := opening.VerifyProof(data, net)
	if err != nil {
		return nil, fault.Integrity.Errorf("%s is no valid proof: %w", printable.Text(path), err)
	}
	return newProof(data, proven, opened, net)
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
	err := disk.CheckPlace(path, "proof", overwrite, func() bool {
		_, err := readProof(path, p.net)
		return err == nil
	})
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
	Status Status // with the maker's names
	made   report.Report
}

// Report returns the report of p. If maker is not nil and is on the proof's network,
// the report has its title for the delivery, its names for people, and its list of the files unless p has one.
func (p *Proof) Report(maker *Client) (_ Report, err error) {
	var viewer account.Viewer
	var title string
	files := report.Files{Listing: p.Files.internal(), InProof: p.Files != nil}
	if maker != nil && maker.home.Network.ID == p.net.ID {
		viewer.ID, title = maker.Identity().ID, maker.Label(p.record.ID).Heading()
		viewer.Contacts, err = maker.Contacts()
		if !files.InProof {
			files.Listing = memo.Files(maker.home, p.record.ID)
		}
	}
	made := report.New(p.record, p.data, p.net, viewer, title, files, time.Now())
	if p.versions != nil {
		made.Status = viewer.Among(made.Status, p.versions)
	}
	return Report{statusOf(made.Status), made}, err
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
