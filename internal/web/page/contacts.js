// The user's own id, and names for other people's.
import { events, get, me, post, setMe } from "./api.js";
import { ask, button, card, empty, field, form, h, paged, searchBox, table, toast } from "./dom.js";

const remove = (name) => ask({
  title: "Remove this contact?", verb: "Remove", tone: ".danger",
  content: h("p", "You lose the name ", h("strong", h("bdi", name)), ". Deliveries to and from this id stay as they are."),
  submit: async () => setMe(await post("contacts/remove", { name })),
});

export function contactsView(signal) {
  let filter = "";
  const rows = paged(50, (page) => page.length === 0
    ? empty(filter ? "Nothing matches" : "No contacts yet", "Names exist only on this computer.")
    : table(".contacts", ["Name", "Id", ""], page.map(([name, id]) => h("tr", h("td", h("bdi", name)), h("td", h("code", id)),
      h("td.end", button(".small", "Remove", () => remove(name), { "aria-label": `Remove ${name}`, "data-key": name }))))));
  const draw = () => rows.show(Object.entries(me.contacts).filter((pair) => pair.join(" ").toLowerCase().includes(filter)));
  events.addEventListener("me", draw, { signal });
  draw();
  get("me", signal).then(setMe, () => {});

  const adder = form(".pad", h(".columns",
    field("Name", h("input", { name: "name", required: true, autocomplete: "off" })),
    field("Id", h("input", { name: "id", required: true, spellcheck: "false", autocomplete: "off" }), "Get it from its owner, by a way that you trust.")),
  h("button.primary", "Add contact"), async (contact) => {
    setMe(await post("contacts/add", contact));
    adder.reset();
    toast(`Added ${contact.name}`);
  });
  const copy = () => navigator.clipboard.writeText(me.id).then(() => toast("Your id is copied"), (error) => toast(error.message));
  return [
    h("header.top", h("", h("h1", "Contacts"), h("p.dim", "Your own names for ids. No server can change them."))),
    card("Your id", button(".small", "Copy", copy), h(".pad", h("code.own", me.id), h("small", "Give it to those who send to you. It is no secret."))),
    card("Add a contact", null, adder),
    card("All contacts", searchBox("Search", (text) => { filter = text.toLowerCase(); draw(); }), rows.el),
  ];
}
