// The user's own id, and names for other people's.
import { events, get, me, post, setMe } from "./api.js";
import { deputiesCard } from "./deputies.js";
import { button, card, copy, empty, h, paged, searchBox, table, toast } from "./dom.js";
import { fold } from "./format.js";
import { ask, field, form, input } from "./forms.js";

// addContact asks before it gives an id a second name, or two ids names that differ only in case. It calls onadded, if given, once the contact is saved.
export async function addContact(name, id, onadded) {
  const { same_id, namesakes } = await post("contacts/others", { name, id }), strong = (text) => h("strong", h("bdi", text));
  if (!same_id && !namesakes) return saveContact(name, id, onadded);
  ask({
    title: same_id ? "Give this id a second name?" : "Add a contact with almost the same name?", verb: same_id ? "Add the second name" : "Add it too", submit: () => saveContact(name, id, onadded),
    content: [
      same_id && h("p", "This is the id of your contact ", strong(same_id.join(", ")), ". What you send to ", strong(name), " would go to that same person. If you meant someone else, copy their id again."),
      namesakes && h("p", "Your contact ", strong(namesakes.join(", ")), " has another id, and the two are easy to mix up. If that person has a new key, type the name as it is there."),
    ],
  });
}

// saveContact asks before it points a name at another id.
async function saveContact(name, id, onadded) {
  const add = async () => {
    setMe(await post("contacts/add", { name, id }));
    toast(`Added ${name}`);
    onadded?.();
  };
  await add().catch((error) => {
    if (error.remedy !== "replace") throw error;
    ask({
      title: "Replace this contact?", verb: "Replace", tone: ".danger", submit: () => post("contacts/remove", { name }).then(add),
      content: h("p", h("strong", h("bdi", name)), " already stands for another id. Replace it only if its owner has told you of a new key."),
    });
  });
}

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
  const draw = () => rows.show(Object.entries(me.contacts).filter((pair) => fold(pair.join(" ")).includes(filter)));
  events.addEventListener("me", draw, { signal });
  draw();
  get("me", signal).then(setMe, () => {});

  const adder = form(".pad", h(".columns",
    field("Name", input("name", "", { required: true })),
    field("Id", input("id", "", { required: true }), "Get it from its owner, by a way that you trust.")),
  h("button.primary", "Add contact"), ({ name, id }) => addContact(name, id, () => adder.reset()));
  return [
    h("header.top", h("", h("h1", "Contacts"), h("p.dim", "Your own names for ids. No server can change them."))),
    card("Your id", button(".small", "Copy", () => copy(me.id, "Your id is copied")), h(".pad", h("code.own", me.id), h("small", "Give it to those who send to you. It is no secret."))),
    card("Add a contact", null, adder),
    card("All contacts", searchBox("Search", (text) => { filter = fold(text); draw(); }), rows.el),
    !me.guest && deputiesCard(signal),
  ];
}
