// @ts-check
// Asks for the office's proxy and its login, for a user who has no terminal in which to set them.
import { post } from "./api.js";
import { h, toast } from "./dom.js";
import { ask, field, input } from "./forms.js";

export const askForProxy = () => ask({
  title: "Your office's proxy", verb: "Use these",
  content: [
    h("p", "baton gives your login only to the proxy, and forgets it when baton stops."),
    field("User name", input("user", "", { dir: null, autocapitalize: "off" })),
    field("Password", input("password", "", { type: "password", dir: null })),
    field("The proxy's address", input("addr", "", { dir: null, placeholder: "proxy.example:3128" }), "Leave it empty if baton has named the proxy already."),
  ],
  async submit(proxy) {
    await post("proxy", proxy);
    toast("Now try again");
  },
});
