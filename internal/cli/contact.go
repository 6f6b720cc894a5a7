package cli

import (
	"cmp"
	"fmt"

	"github.com/spf13/cobra"

	"baton"
	"baton/internal/cli/output"
	"baton/internal/core/printable"
	"baton/internal/home"
)

type contact struct {
	Name string   `json:"name"`
	ID   baton.ID `json:"id"`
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
	return editContact(cmd, "Added", args[0], func(client *baton.Client, name string) (baton.ID, error) {
		id, err := client.AddContact(name, args[1])
		if err != nil {
			return id, err
		}
		others, err := client.OtherNames(name, args[1])
		warnOfOtherNames(cmd, "", name, others)
		namesakes, trouble := client.Namesakes(name, args[1])
		warnOfNamesakes(cmd, "", name, namesakes)
		return id, cmp.Or(err, trouble)
	})
}

// warnOfOtherNames warns if a new contact has the id of another. That catches an id that was left on the clipboard,
// or in a copied row.
func warnOfOtherNames(cmd *cobra.Command, where, name string, others []string) {
	if len(others) > 0 {
		output.For(cmd).Warn(fmt.Sprintf("%s%q has the same id as your contact %q, so what you send to either goes to one person", where, name, others[0]))
	}
}

func warnOfNamesakes(cmd *cobra.Command, where, name string, others []string) {
	if len(others) > 0 {
		output.For(cmd).Warn(fmt.Sprintf("%s%q differs only in case from your contact %q, who has another id", where, name, others[0]))
	}
}

func removeContact(cmd *cobra.Command, args []string) error {
	return editContact(cmd, "Removed", args[0], (*baton.Client).RemoveContact)
}

func editContact(cmd *cobra.Command, done, name string, edit func(*baton.Client, string) (baton.ID, error)) error {
	client, err := baton.Open(home.DirFrom(cmd.Context()))
	if err != nil {
		return err
	}
	defer client.Close()
	id, err := edit(client, name)
	if err != nil {
		return err
	}
	return output.For(cmd).Result("contact", contact{name, id}, done+" "+printable.Text(name)+".")
}

func importContacts(cmd *cobra.Command, args []string) error {
	h, err := peekHome(cmd)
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
		contacts[i] = contact{person.Name, baton.ID(person.ID)}
		warnOfOtherNames(cmd, fmt.Sprintf("line %d: ", person.Line), person.Name, book.Contacts.OtherNames(person.Name, person.ID))
		warnOfNamesakes(cmd, fmt.Sprintf("line %d: ", person.Line), person.Name, book.Contacts.Namesakes(person.Name, person.ID))
	}
	output.For(cmd).Notef("New contacts: %d.", len(added))
	return printContacts(cmd, contacts)
}

func listContacts(cmd *cobra.Command, _ []string) error {
	h, err := peekHome(cmd)
	if err != nil {
		return err
	}
	all, err := h.Contacts()
	if err != nil {
		return err
	}
	var contacts []contact
	for _, name := range all.Names() {
		contacts = append(contacts, contact{name, baton.ID(all[name])})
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
