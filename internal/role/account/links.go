package account

import (
	"context"
	"os"
	"path/filepath"

	"baton/internal/core/delivery"
	"baton/internal/core/digest"
	"baton/internal/core/identity"
	"baton/internal/core/network"
	"baton/internal/core/printable"
	"baton/internal/core/record"
	"baton/internal/home"
	"baton/internal/home/memo"
	"baton/internal/system/disk"
)

// UseLink makes the user the owner of link, and returns its delivery, which is then
// the user's as any other. Using it again changes nothing. The error is of class
// fault.NotFound if another home was first, or the sender has revoked it.
// The account's home comes from [home.PeekOrVisit].
func (a *Account) UseLink(ctx context.Context, link network.DeliveryLink) (delivery.ID, error) {
	key := identity.FromSeed(link.Seed)
	var member *network.Membership
	if a.Home.Member.Name.Text != "" {
		member = &a.Home.Member
	}
	a.Progress.Phase("claiming the link", 0)
	if err := a.Progress.Retry(ctx, func() error { return a.Records.Claim(ctx, link.Delivery, key, member) }); err != nil {
		return delivery.ID{}, err
	}
	kept, err := memo.Open(a.Home, link.Delivery)
	if err == nil && kept.Link(key.ID()) == nil {
		err = kept.KeepLink(key)
	}
	return link.Delivery, err
}

// meetOwners makes a contact of each house that has signed through one of the user's links,
// under the link's name. It does so once, so a contact that is removed stays so, and it never
// points a name that is in use at another key.
func (a *Account) meetOwners(statuses ...Status) {
	for _, s := range statuses {
		for _, r := range s.Recipients {
			if s.From != a.Home.ID() || !r.Link || r.State != record.Complete || r.Revoked || a.hasMet(r.Name, r.Owner) {
				continue
			}
			var taken bool
			err := a.Home.EditContacts(func(contacts home.Contacts) error {
				taken = contacts.Add(r.Name, r.Owner) != nil
				return nil
			})
			if err == nil && a.noteMet(r.Name, r.Owner) == nil && taken {
				a.Progress.Warn("the link for " + printable.Text(r.Name) + " was used by " + r.Owner.String() + ", and your contact of that name is another key")
			}
		}
	}
}

// forgetOwner takes back what meetOwners does for a link that is revoked, which may be
// because the wrong person has used it.
func (a *Account) forgetOwner(link record.Recipient) error {
	if link.Owner == (identity.ID{}) {
		return nil
	}
	met := a.hasMet(link.Link, link.Owner)
	if err := a.noteMet(link.Link, link.Owner); err != nil || !met {
		return err
	}
	return a.Home.EditContacts(func(contacts home.Contacts) error {
		if contacts[link.Link] == link.Owner {
			a.Progress.Warn("removed the contact " + printable.Text(link.Link) + ", which came from that link")
			delete(contacts, link.Link)
		}
		return nil
	})
}

// The marks are kept with the labels, and so in backups.
const metKind, metFormat = "labels", "met.1"

func metFile(name string, owner identity.ID) string {
	return digest.Sum("met", []byte(name), owner[:]).String()
}

func (a *Account) hasMet(name string, owner identity.ID) bool {
	_, err := os.Stat(filepath.Join(a.Home.WorkPath(metKind, metFormat), metFile(name, owner)))
	return err == nil
}

func (a *Account) noteMet(name string, owner identity.ID) error {
	dir, err := a.Home.WorkDir(metKind, metFormat)
	if err != nil {
		return err
	}
	return disk.WriteFile(filepath.Join(dir, metFile(name, owner)), nil, 0o600)
}

// noteLinks marks a home that makes links, so that no other asks the network about a mistyped name.
func (a *Account) noteLinks(names []string) {
	if len(names) > 0 {
		_, _ = a.Home.WorkDir(metKind, metFormat) // without it, `baton sent` still finds the contacts
	}
}

func (a *Account) hasSentLinks() bool {
	_, err := os.Stat(a.Home.WorkPath(metKind, metFormat))
	return err == nil
}
