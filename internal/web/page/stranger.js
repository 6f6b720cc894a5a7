// Warns of a sender who is no contact, whose title and note could say anything.
import { me } from "./api.js";
import { addContact } from "./contacts.js";
import { badge, button, h, notice } from "./dom.js";
import { ask, field, input } from "./forms.js";

export const isStranger = (d) => !d.from_name && d.from !== me.id;

export const strangerBadge = (d) => isStranger(d) && badge("warn", "Not a contact");

const befriend = (d) => ask({
  title: "Add the sender as a contact", verb: "Add contact", submit: ({ name }) => addContact(name, d.from),
  content: [h("p", "First ask the sender, by a way that you trust, whether this is their id:"), h("code.own", d.from),
    field("Your name for them", input("name", d.from_member, { required: true }))],
});

export const strangerNotice = (d, mayAdd) => isStranger(d) && notice(
  h("p", h("strong", "The sender is not one of your contacts. "), "The title and the note are their own words, and prove nothing. ",
    d.from_member && ["The network's operator admitted them as “", h("bdi", d.from_member), "”."]),
  mayAdd && button(".small", "Add as a contact", () => befriend(d)));
