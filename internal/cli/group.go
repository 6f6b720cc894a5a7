package cli

import (
	"strings"

	"github.com/spf13/cobra"

	"baton/internal/cli/output"
	"baton/internal/core/fault"
	"baton/internal/core/printable"
	"baton/internal/home"
)

type group struct {
	Name    string   `json:"name"`
	Members []string `json:"members"`
}

func (g group) cells() []string {
	return []string{home.GroupMark + printable.Text(g.Name), printable.Text(strings.Join(g.Members, ", "))}
}

func groupCommand() *cobra.Command {
	var files []string
	add := &cobra.Command{
		Use: "add GROUP [WHO...] [--file FILE]", Short: "Put people into a group, which is made if need be",
		Args: cobra.MinimumNArgs(1), ValidArgsFunction: completeContacts,
		RunE: func(cmd *cobra.Command, args []string) error {
			h, err := peekHome(cmd)
			if err != nil {
				return err
			}
			book, err := h.Book()
			if err != nil {
				return err
			}
			members, err := book.Members(args[1:], files...)
			if err != nil {
				return err
			} else if len(members) == 0 {
				return fault.Usage.Errorf("name the people to add, or give --file")
			}
			return editGroup(cmd, h, args[0], func(book home.Book, name string) error { return book.Groups.Add(name, members) })
		},
	}
	add.Flags().StringArrayVar(&files, "file", nil, "a text or CSV `FILE` that lists people")
	cmd := &cobra.Command{Use: "group", Short: "Keep groups of contacts, to send to as @GROUP"}
	cmd.AddCommand(add,
		&cobra.Command{Use: "list", Short: "List the groups", Args: cobra.NoArgs, RunE: listGroups},
		&cobra.Command{
			Use: "remove GROUP [WHO...]", Short: "Take people out of a group, or with no WHO remove the group",
			Args: cobra.MinimumNArgs(1), ValidArgsFunction: completeContacts, RunE: removeFromGroup,
		},
	)
	return cmd
}

func removeFromGroup(cmd *cobra.Command, args []string) error {
	h, err := peekHome(cmd)
	if err != nil {
		return err
	}
	return editGroup(cmd, h, args[0], func(book home.Book, name string) error {
		if len(args) > 1 {
			return book.RemoveMembers(name, strings.Split(strings.Join(args[1:], ","), ","))
		}
		_, err := book.Groups.Members(name)
		delete(book.Groups, name)
		return err
	})
}

// editGroup applies edit to a group, and prints what is left of it.
func editGroup(cmd *cobra.Command, h *home.Home, name string, edit func(book home.Book, name string) error) error {
	edited := group{Name: strings.TrimPrefix(name, home.GroupMark), Members: []string{}}
	err := h.EditGroups(func(groups home.Groups) error {
		contacts, err := h.Contacts()
		if err == nil {
			err = edit(home.Book{Contacts: contacts, Groups: groups}, edited.Name)
		}
		edited.Members = append(edited.Members, groups[edited.Name]...)
		return err
	})
	if err != nil {
		return err
	}
	text := strings.Join(edited.cells(), ": ")
	if len(edited.Members) == 0 {
		text += "removed"
	}
	return output.For(cmd).Result("group", edited, text)
}

func listGroups(cmd *cobra.Command, _ []string) error {
	h, err := peekHome(cmd)
	if err != nil {
		return err
	}
	all, err := h.Groups()
	if err != nil {
		return err
	}
	var groups []group
	for _, name := range all.Names() {
		groups = append(groups, group{name, all[name]})
	}
	if len(groups) == 0 {
		output.For(cmd).Notef("There are no groups. Make one with `baton group add GROUP WHO`.")
	}
	return output.List(output.For(cmd), "group", groups, []string{"GROUP", "MEMBERS"}, group.cells)
}
