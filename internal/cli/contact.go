package cli

import (
	"fmt"

	"github.com/spf13/cobra"

	"baton/internal/cli/output"
	"baton/internal/core/identity"
	"baton/internal/core/printable"
	"baton/internal/mech/home"
)

type contact struct {
	Name string      `json:"name"`
	ID   identity.ID `json:"id"`
}

func contactCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "contact", Short: "Keep your own names for ids"}
	cmd.AddCommand(
		&cobra.Command{Use: "add NAME ID", Short: "Give an id a name", Args: cobra.ExactArgs(2), RunE: addContact},
		&cobra.Command{
			Use: "import FILE", Short: "Add the names and ids in a text or CSV file, all or none",
			Args: cobra.ExactArgs(1), RunE: importContacts,
		},
		&cobra.Command{Use: "list", Short: "List the contacts", Args: cobra.NoArgs, RunE: listContacts},
		&cobra.Command{
			Use: "remove NAME", Short: "Forget a name", Args: cobra.ExactArgs(1), RunE: removeContact,
			ValidArgsFunction: completeContacts,
		},
	)
	return cmd
}

func addContact(cmd *cobra.Command, args []string) error {
	name := args[0]
	if err := home.CheckName(name); err != nil {
		return err
	}
	id, err := identity.ParseID(args[1])
	if err != nil {
		return err
	}
	if err := editContacts(func(all home.Contacts) error { return all.Add(name, id) }); err != nil {
		return err
	}
	return output.For(cmd).Result("contact", contact{name, id}, "Added "+printable.Text(name)+".")
}

func importContacts(cmd *cobra.Command, args []string) error {
	h, err := peekHome()
	if err != nil {
		return err
	}
	book, err := h.Book()
	if err != nil {
		return err
	}
	people, err := book.ReadList(args[0])
	if err != nil {
		return err
	}
	var added []home.Listed
	if err := h.EditContacts(func(all home.Contacts) (err error) {
		added, err = all.Import(people)
		return err
	}); err != nil {
		return err
	}
	contacts := make([]contact, len(added))
	for i, person := range added {
		contacts[i] = contact{person.Name, person.ID}
		if known := book.Contacts.NameOf(person.ID); known != "" {
			output.For(cmd).Warn(fmt.Sprintf("line %d: %q has the same id as your contact %q", person.Line, person.Name, known))
		}
	}
	output.For(cmd).Notef("New contacts: %d.", len(added))
	return printContacts(cmd, contacts)
}

func removeContact(cmd *cobra.Command, args []string) error {
	removed := contact{Name: args[0]}
	err := editContacts(func(all home.Contacts) error {
		removed.ID = all[removed.Name]
		return all.Remove(removed.Name)
	})
	if err != nil {
		return err
	}
	return output.For(cmd).Result("contact", removed, "Removed "+printable.Text(removed.Name)+".")
}

func editContacts(edit func(home.Contacts) error) error {
	h, err := peekHome()
	if err != nil {
		return err
	}
	return h.EditContacts(edit)
}

func listContacts(cmd *cobra.Command, _ []string) error {
	h, err := peekHome()
	if err != nil {
		return err
	}
	all, err := h.Contacts()
	if err != nil {
		return err
	}
	var contacts []contact
	for _, name := range all.Names() {
		contacts = append(contacts, contact{name, all[name]})
	}
	if len(contacts) == 0 {
		output.For(cmd).Notef("There are no contacts. Add one with `baton contact add NAME ID`.")
	}
	return printContacts(cmd, contacts)
}

func printContacts(cmd *cobra.Command, contacts []contact) error {
	return output.List(output.For(cmd), "contact", contacts, []string{"NAME", "ID"}, func(c contact) []string {
		return []string{printable.Text(c.Name), c.ID.String()}
	})
}
