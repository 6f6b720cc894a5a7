package cli

import (
	"errors"

	"github.com/spf13/cobra"

	"baton"
	"baton/internal/cli/output"
	"baton/internal/home"
	"baton/internal/system/desktop"
	"baton/internal/web"
)

type pageURL struct {
	URL string `json:"url"`
}

func uiCommand() *cobra.Command {
	var port uint16
	var open bool
	cmd := &cobra.Command{
		Use:   "ui",
		Short: "Send, receive and follow deliveries in your browser",
		Long: `Serve a web page on this machine only, and print a link that signs one browser in.
Transfers go on when the page is closed. They stop with this command, and can be resumed.
It needs no invite: if you were given a link to a delivery, paste that into the page.`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			dir, err := home.Locate(cmd.Context())
			if err != nil {
				return err
			}
			client, err := openClient(cmd, "", 0)
			if err != nil && !errors.Is(err, baton.ErrNotJoined) {
				return err
			}
			fitRuntime(cmd, web.MaxRunning, receiveThreads)
			printer := output.Unattended(cmd)
			lead := "Paste this link into your browser. It works once. Keep this command running; Ctrl-C ends it."
			if open {
				lead = "baton opens in your browser. If it does not, paste this link there. Keep this window open until your transfers are done."
			}
			var redirector web.Redirector
			defer redirector.Close()
			return web.Run(cmd.Context(), web.Config{Home: dir, Client: client, Port: int(port), ShowLoginURL: func(url string) {
				printer.Notef("%s", lead)
				lead = "A browser has signed in. For another one, use this link:"
				shown := url
				if !printer.JSON || open {
					var err error
					if shown, err = redirector.Show(url); err != nil {
						printer.Warn("do not click the link, or another user of this computer could be first to use it: " + err.Error())
					}
				}
				_ = printer.Result("link", pageURL{url}, shown) // a closed output must not end the transfers
				if open {
					open = false // the later links are for other browsers
					go func() {
						if err := desktop.Open(shown); err != nil {
							printer.Warn("no browser could be opened, so paste the link into one: " + err.Error())
						}
					}()
				}
			}})
		},
	}
	cmd.Flags().Uint16Var(&port, "port", 0, "listen on this `PORT` of 127.0.0.1; by default any free one")
	cmd.Flags().BoolVar(&open, "open", false, "also open the page in your default browser")
	return cmd
}
