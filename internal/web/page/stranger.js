// Warns of a sender who is no contact, whose title and note could say anything.
import { me } from "./api.js";
import { addContact } from "./contacts.js";
import { badge, button, h, notice } from "./dom.js";
import { ask, field, input } from "./forms.js";

export const isStranger = (d) => !d.from_name && d.from !== me.id;

// requestedAs is the user's own name for the upload link by which a delivery came.
const requestedAs = (d) => d.request?.by === me.id && d.request.name;

export const strangerBadge = (d) => isStranger(d) && (requestedAs(d) ? badge("info", ["By your link for ", h("bdi", requestedAs(d))]) : badge("warn", "Not a contact"));

export const befriend = (whom, id, suggested) => ask({
  title: `Add ${whom} as a contact`, verb: "Add contact", submit: ({ name }) => addContact(name, id),
  content: [h("p", `First ask ${whom}, by a way that you trust, whether this is their id:`), h("code.own", id),
    field("Your name for them", input("name", suggested, { required: true }))],
});

export const strangerNotice = (d, mayAdd) => isStranger(d) && notice(
  h("p", h("strong", "The sender is not one of your contacts. "), "The title and the note are their own words, and prove nothing. ",
    requestedAs(d) && ["They were the first to use your upload link for “", h("bdi", requestedAs(d)), "”. "],
    d.from_member && ["The network's operator admitted them as “", h("bdi", d.from_member), "”."]),
  mayAdd && button(".small", "Add as a contact", () => befriend("the sender", d.from, d.from_member)));
