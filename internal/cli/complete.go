package cli

import (
	"context"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"baton"
	"baton/internal/core/printable"
	"baton/internal/home"
)

// completionTimeout is how long a shell's completion may wait for the record nodes.
const completionTimeout = 2 * time.Second

// completeContacts completes the last name of a list.
func completeContacts(cmd *cobra.Command, _ []string, typed string) ([]cobra.Completion, cobra.ShellCompDirective) {
	h, err := peekHome(cmd)
	if err != nil {
		return nil, cobra.ShellCompDirectiveError
	}
	book, err := h.Book()
	if err != nil {
		return nil, cobra.ShellCompDirectiveError
	}
	earlier := typed[:strings.LastIndexByte(typed, ',')+1]
	var choices []cobra.Completion
	names := book.Contacts.Names()
	for _, group := range book.Groups.Names() {
		names = append(names, home.GroupMark+group)
	}
	for _, name := range names {
		if strings.HasPrefix(earlier+name, typed) && printable.Text(name) == name {
			choices = append(choices, earlier+name)
		}
	}
	return choices, cobra.ShellCompDirectiveNoFileComp
}

// completeDelivery completes a first argument that is a delivery.
func completeDelivery(cmd *cobra.Command, args []string, typed string) ([]cobra.Completion, cobra.ShellCompDirective) {
	if len(args) > 0 {
		return nil, cobra.ShellCompDirectiveDefault
	}
	client, err := baton.Open(home.DirFrom(cmd.Context()))
	if err != nil {
		return nil, cobra.ShellCompDirectiveError
	}
	defer client.Close()
	ctx, cancel := context.WithTimeout(cmd.Context(), completionTimeout)
	defer cancel()
	ids, err := client.IDs(ctx) // fails if the key is locked: a shell can't ask for a passphrase here
	if err != nil {
		return nil, cobra.ShellCompDirectiveError
	}
	var choices []cobra.Completion
	for _, id := range ids {
		if strings.HasPrefix(id.String(), typed) {
			choices = append(choices, id.String())
		}
	}
	return choices, cobra.ShellCompDirectiveNoFileComp
}
