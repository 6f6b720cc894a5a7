// @ts-check
// The choice among networks, for a user who has links of several.
import { goTo, me } from "./api.js";
import { h, toast } from "./dom.js";
import { choice, field } from "./forms.js";

/**
 * Anyone can give a network any name, so a name that two have comes with the id.
 * @param {import("./api.js").Network} network
 */
const nameOf = ({ name, id }) => (me.networks?.some((other) => other.name === name && other.id !== id) ? `${name} (${id.slice(0, 10)})` : name);

/** networkChoice is nothing for a user who has one network. */
export function networkChoice() {
  const all = me.networks ?? [];
  if (all.length < 2) return null;
  const select = choice("network", Object.fromEntries(all.map((network) => [nameOf(network), network.key])), me.on);
  select.addEventListener("change", () => goTo(select.value).then(() => {
    history.replaceState(null, "", "#/inbox");
    dispatchEvent(new Event("hashchange"));
  }, (error) => toast(error.message)));
  return field("Network", select);
}

/** linksNetwork says on which network a link's delivery is found later. */
export function linksNetwork() {
  const network = me.networks?.find(({ key }) => key === me.on);
  return network && network !== me.networks?.[0] &&
    h("p.dim", "This link is for the network ", h("strong", h("bdi", nameOf(network))), ". Each network has its own Inbox, Transfers and Contacts: choose one under Network.");
}
